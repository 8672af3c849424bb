# A lone server's old folder

**Found by** the model tester `upkeep`.

**How it showed.** A cluster grew from one server to three. The first was put back from a copy of its folder, with its old cluster file. It ruled alone within 30 ms, and accepted a constraint that clashed with an accepted one.

**Cause.** By all that it had, it was a whole cluster that had been moved, and there was nobody to wait for.

**Fix, in part.** A lone server whose folder is a copy waits 6 s. Its peers call ten times a second, and tell it of the newer list of nodes. If none of them can reach it for those 6 s, it still cannot tell this from a move: both have the same
folder, the same file and the same silence. Starting it with the present cluster file is always safe. Asking an administrator at each copied start was considered: it would stop
every lone server that is moved as the manual says, and would miss a machine's snapshot, which leaves no trace. `nor_does_it_if_it_stays_cut_off` is expected to fail.

**Test.** `a_lone_servers_old_folder_does_not_rule_beside_the_cluster_that_it_has_grown_into`. **Cost:** a cluster of one that is moved starts 6 s later.
