# An undo vanished from a published branch

**Found by** a tester, with `browser-undo-on-a-published-branch-vanishes`.

**How it showed.** A deletion on a branch was undone offline, and the branch was published meanwhile. The undo was saved, and did nothing.

**Cause.** An undo only removed its step, which publishing had removed already.

**Fix.** It also posts what it did, which counts as a step only if a publication had the step that it undid. As an ordinary step, it
would hold its values still against colleagues' work.

**Test.** `an_undo_of_a_step_that_is_published_meanwhile_opens_the_branch_again`.

**Cost.** An undo takes room until the branch ends, so a full layout refuses it.
