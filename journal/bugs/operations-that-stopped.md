# Operations that stopped

**Found by.** The model tester `operator`, on real processes.

**How it showed.** After `loft cluster replace --no-wait`, `loft up` failed for good on the retired server's exit. Two `loft
cluster restart` commands at once took two servers of a site down.

**Cause.** `loft up` took its nodes from the files alone. Only the command checked that a server could be spared, and a restarting
one looked well for half a second.

**Fix.** `loft up` asks its nodes for the roster, and starts again with that. A server that is asked to restart first shows so in
its status and then looks at its peers, so no two count on each other. It answers 423 if it is needed, and the command asks again
after a random pause.

**Test.** `up_follows_a_change_that_no_command_waited_for` and `a_server_that_its_site_needs_does_not_restart_whoever_asks`.

**Cost.** None.
