# A backup whose layout went on

**Found by** the model tester `t-oper`.

**How it showed.** A site was cut off while a backup waited for settlement, and its edits came as a patch at the heal. The backup had them in its layout and not in its history, and exited
with 0. The restored cluster said that no change to such a shape was remembered, with no `INCOMPLETE`.

**Cause.** What the history lacked was counted against what had been visible before the wait. The layout is from after it.

**Fix.** It is counted against all that the cloned trailing copy has taken in, or for a live layout, what is visible just after the clone. The earlier vector still says which segments can go in whole.

**Test.** `an_archive_counts_the_history_that_it_lacks_of_edits_which_came_while_its_layout_settled`. It covers the counting alone, since on real processes the cut must begin within a second of the sync.
The tester's script got exit status 0 before, and 3 with a warning in six backups of six after.
