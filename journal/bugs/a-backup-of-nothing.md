# A backup of nothing

**Found by** the model tester `oper`.

**How it showed.** Just after a restore, a backup from a server that had started empty held no shapes, and the command exited with 0. `loft status` said that the digests differ.

**Cause.** Both took the trailing copy's count of rulings for its progress. A restored cluster starts with a layout and no rulings, so an empty trailing copy looked complete.

**Fix.** Both first ask whether the trailing copy is of the cluster's layout. A backup waits for that, and until then the server has no digest.

**Test.** `an_empty_server_has_no_settled_layout_to_give_until_it_has_the_restored_one` tests that question. `the_first_backup_from_a_server_that_started_empty_has_the_restored_layout` takes a backup on real processes, and without the fix failed in 18 of 20 runs.
