# Deleted names that a restore forgot

**Found by.** A tester, with `operator-restore-forgets-deleted-names`.

**How it showed.** In a restored cluster, a deleted layout's name could be given to a new one, so old links led there.

**Cause.** No backup held anything of a deleted layout.

**Fix.** The first layout's backup holds the directory's entries for them, so the new cluster has them from its first moment.

**Test.** `a_restored_cluster_keeps_numbers_of_servers_and_the_names_of_deleted_layouts`.

**Cost.** None. Backups from 0.4.0 do not have them.

**Rejected.** Keeping them in the folder's list: the names would be free until `loft backup restore` had run.
