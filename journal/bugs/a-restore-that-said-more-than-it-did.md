# A restore that said more than it did

**Found by.** A tester, with four scripts: `stress-restore-*` and `stress-second-restore-undoes-renames-and-unarchives`.

**How it showed.** Three servers became one. A second restore of a file said "restored" and did nothing. A second restore of a folder undid renames and archived again. A backup that lacked edits restored with status 0.

**Cause.** The list had no numbers of servers. A layout that was found in place was treated as one that had just been added.

**Fix.** The list has each site's number. Names and state are given in one change of the register, which also notes that the layout's restore is finished, and is made only once. One file is refused if its layout has opened. A restore exits as `verify` does.

**Test.** `a_restored_cluster_keeps_numbers_of_servers_and_the_names_of_deleted_layouts`, `a_second_restore_undoes_nothing_and_claims_nothing`.

**Cost.** A key in the register for each restored layout. A cluster that 0.4.0 restored has none, so the first repeat there keeps a later name, but archives again. The command and the servers of `main` must both be 0.5.0.

**Rejected.** Naming only the layouts that this run added: a restore that was interrupted after a layout opened would never name or archive it.
