# A lone server's old folder

**Found by** the model tester `upkeep`.

**How it showed.** A cluster grew from one server to three. The first was put back from a copy of its folder, with its old cluster file. It ruled alone within 30 ms, and accepted a constraint that clashed with an accepted one.

**Cause.** By all that it had, it was a whole cluster that had been moved, and there was nobody to wait for.

**Fix, in part.** A lone server whose folder is a copy waits 6 s. Its peers call ten times a second, and tell it of the newer list of nodes. If none of them can reach it for those 6 s, it still cannot tell this from a move: both have the same
folder, the same file and the same silence. Starting it with the present cluster file is always safe. Asking an administrator at each copied start was considered: it would stop
every lone server that is moved as the manual says, and would miss a machine's snapshot, which leaves no trace. `nor_does_it_if_it_stays_cut_off` is expected to fail.

**Test.** `a_lone_servers_old_folder_does_not_rule_beside_the_cluster_that_it_has_grown_into`. **Cost:** a cluster of one that is moved starts 6 s later.

## Why the rest has no fix

Take a lone server's folder and cluster file, and copy both at some moment. In one history nothing more happens: the machine dies, and the copy is started elsewhere. It is then the whole cluster, and must serve. In the other the cluster
grows, and then the copy is started where no peer can reach it. It must not serve. The bytes, the clock and the silence are the same in both, so the program does the same in both. Growing can change only the folders and
files that the cluster has at hand, and the copy is not among them. Its file names no address that it could ask.

So one of the two histories must go wrong, or a person must tell them apart.

| considered | why not |
|---|---|
| A longer wait | A cut can outlast any |
| Refuse a folder that has lain unused for long | The cluster can grow in a minute, and a lone server can be off for a year |
| Ask an administrator at each copied start | That makes the first history wait instead, for every lone server that is moved. The person who is asked has just chosen the wrong file, and a machine's snapshot does not show as a copy |
| Give a grown cluster a new id | The old folder would still serve, and its edits could then never be taken in |
