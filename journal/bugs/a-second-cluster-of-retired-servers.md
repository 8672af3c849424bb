# A second cluster of retired servers

**Found by.** The model tester `upkeep`, on real processes.

**How it showed.** A whole cluster moved while one old server was down. The other two folders were deleted, as the command
advises, and the old machines booted again. They refilled from the stale one, served, and called edits saved that the real cluster
never got.

**Cause.** Empty folders refilled from any one folder, even if they were the majority. To them, this looks exactly like two lost
disks.

**Fix.** An empty server needs half of some site to have folders. A change finishes only once a majority of each old set knows of
it, so any such half includes one that does. With fewer, which is beyond the covered faults, `loft cluster refill` gives an
administrator's word.

**Test.** `empty_folders_make_no_second_cluster_…`, and `most_of_a_lone_sites_disks_refill_…` on real processes.

**Cost.** A cluster that has lost most disks at every site needs one command more.

**Rejected.** Writing the retirement into the node's cluster file, which a service cannot change. Dialling retired addresses for
ever, which only shortens the time in which edits are lost.
