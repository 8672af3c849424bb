# A restored feed that skipped a cut

**Found by.** A tester, with `api-restored-feed-skips-a-cut`.

**How it showed.** After a restore from a backup that was taken during a cut, the feed, the activity and the inboxes lacked all since the cut, in silence. The activity gave those values to somebody else's earlier change.

**Cause.** The backup paired the live layout with the record of the last cut.

**Fix.** A forecast that also watches for lost work carries the record on through just the live layout's edits. If it comes to another digest, the record notes a gap, as after a rebase: cursors get 410, and the activity begins afresh. A backup says in its register that its record fits. One from 0.4.0 that may be behind gets the gap when it is restored.

**Test.** `a_backup_during_a_cut_has_the_changes_and_the_lost_work_since_the_cut`, `a_backup_that_0_4_0_took_during_a_cut_says_that_its_feed_has_a_gap`.

**Cost.** Such a backup holds one more clone of the layout, and works through the unsettled edits. That was not timed.

**Rejected.** Always noting a gap: the last site's backup would lose all activity, and the work lost during the cut would be in no inbox. A new format number: machines on 0.4.0 could not read it.
