# A moved server at its old address

**Found by.** A tester, with `operator-moved-server-blocks-upgrades`.

**How it showed.** After any change of nodes, servers that were moved as the manual says could not be restarted or given a restore.

**Cause.** The directory took their addresses from the register's roster, which no change of a file reaches.

**Fix.** It takes them from the cluster file, as the servers do for their own peers.

**Test.** `a_server_that_has_moved_since_a_change_of_nodes_takes_a_restore_and_a_restart`.

**Cost.** None.
