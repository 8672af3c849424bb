# A label that was said to move a shape

**Found by** a tester, with `replace-activity-gives-a-label-edit-a-false-move`. Ben untied B and moved it. Offline, Ann untied it too, and then changed a label. Taking back her label moved B.

**The cause.** An overdue removal is first settled with its author's keep, and the replay then puts that right. The row for this was filed under the cut's last overdue edit.

**The fix.** At level 7 it is filed under the edit that carried the keep.

**The test.** `the_keep_of_a_late_second_removal_is_put_down_to_no_other_edit`.
