# An id came back between two runs

**Found by** the author of [the fix for one run](an-id-came-back-untold.md). A script's `N_2` on a branch became `N` again while it was not running, and its next run said nothing.

**The cause.** A folder kept a hash of each renaming that it had told. That stops a repeat, but does not give the id that the script last heard.

**The fix.** A memo keeps the number in that id, while its branch is open. A run begins from there, so a change from `N_2` to `N_3` is told as that too. 0.4.0 passes over such a memo.
Trying `N_2`, `N_3` and so on against the hashes would have needed no memo, but has no end, and a run on the live layout drops those.

**Test.** `a_script_hears_once_of_an_id_that_came_back_between_its_runs`, in place of the script that was expected to fail.

**Cost.** One line of `memos` for each renamed thing.
