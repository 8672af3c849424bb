# A valve that one part lacks

**Found by** a tester, with `bills-compare-misses-a-valve-that-one-part-lacks`.

**How it showed.** Two released parts had different files and bills, and compared as equal.

**Cause.** [Comparing all that is on the papers](papers-beyond-the-part.md) made a valve that is ordered the same as one that only shortens a pipe.

**Fix.** A shape on the papers of both belongs to the part that alone counts it, or else to the one that alone has it in its file.

**Test.** `what_only_one_part_orders_is_added_though_it_is_on_the_papers_of_both`. Only the tester's script was seen to fail before the fix.

**Cost.** A pipe that both files have and one bill counts is listed as added, with its ties.
