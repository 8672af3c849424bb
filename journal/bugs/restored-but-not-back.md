# Restored, but not back

**Found by** a tester, with `record-restore-closes-work-that-is-not-back`. Ann had lost `P.y1 = 100` and `P.y2 = 120`, and Ben had since tied the pipe level. `loft inbox --restore` exited with 0 and closed both entries for both people, with the pipe at 100 and 100.

**Cause.** `add_values` asked only whether each attribute was locked. Two free values can still displace each other.

**Fix.** It rehearses the finished edit, and closes an entry only if its value then shows. Any other is named, and stays open.

**Test.** `of_two_lost_values_that_have_been_tied_since_only_the_one_that_shows_is_closed`. **Cost:** one more rehearsal for each restore.
