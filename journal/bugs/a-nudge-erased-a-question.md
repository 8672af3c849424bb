# A nudge on a branch erased a question

**Found by** a tester, with `judge-nudge-on-a-branch-erases-the-question`.

**How it showed.** A tie on a branch hid a colleague's newer value. After a nudge, publishing overrode that unasked.

**Cause.** A write took for granted the live value, which its author had never been shown.

**Fix.** It notes a value only if the view and the live layout agree on it. Otherwise the edits behind the value decide. That also ends a needless question about a branch's own publication.

**Test.** `a_write_over_a_live_value_that_the_branch_hides_does_not_count_as_having_seen_it`.

**Cost.** None.
