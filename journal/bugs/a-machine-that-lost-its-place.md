# A machine that lost its place

**Found by** a model tester, in an upgrade. Once `main` had moved off a founding machine, `loft cluster restart` brought the cluster file up to date, and restarted that machine. It ended with "the cluster file has no machine a-1", at every start.

**Cause.** `loft machine join` took its default site and address only from the file, which lists the servers that `main` has now.

**Fix.** It then takes them from its own mirror of the directory, or on an empty folder from its last seat in the file's roster. A file that 0.6.0 has rewritten will do.

**Cost.** None.

**Test.** `a_machine_that_its_cluster_file_no_longer_has_starts_where_it_was`.
