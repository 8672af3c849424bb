# An arbiter that a hung server remembered

**Found by** the model tester `stall`.

**How it showed.** One server's disk hung, and then the arbiter was lost and none could be elected. `loft status` said of no server that it had no arbiter, and left out whom to start.

**Cause.** A server that cannot log drops the messages of consensus, so it went on naming its last arbiter. Peers and the command took that for rulings that come by a detour.

**Fix.** Such a server names no arbiter but itself, in its reports and its status.

**Test.** `the_arbiter_that_a_hung_server_last_knew_hides_no_wait_for_votes`.
