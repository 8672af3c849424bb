# A backup with a hole

**Found by** `every_promise_holds_under_a_load_when_a_partition_heals_by_a_patch`: "backup 370 counts edit (8, 14) and lacks its mark". A script's 14th edit was saved at one site, and its 15th deposited at the other. That one's backup showed the 15th alone.

**Cause.** Our own [fix that put deposits in backups](a-deposit-that-was-dropped.md). It applied them as if the other site were lost, when it was only cut off.

**Fix.** They go on a branch for each user. The restored layout has no edit without its grounds, and publishing says what does not fit.

**Weighed.** Teaching the judge to allow such holes, which would have excused a broken promise. Leaving deposits out again, which loses saved edits if the last site then dies.

**What stays.** Comments and steps of branches are applied as they are. So are edits that are too many for a branch. Freezes and thaws [came later](what-a-shelf-left-out.md). After `abandon-site`, deposits still show without what was lost.

**Test.** `the_last_sites_backup_has_the_edits_that_it_saved_unseen`, which had demanded that they show at once.
