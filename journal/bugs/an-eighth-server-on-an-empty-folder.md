# An eighth server on an empty folder

**Found by** the model tester `record`, who followed the manual's way out of [the wait after a power cut](six-servers-that-cannot-rule.md) with eight servers, not nine.

**How it showed.** One of the eight started empty, at the last arbiter's site. All served, and none voted.

**Cause.** A server doubted its own disk on top of its neighbour's known loss. That is two at a site of three, which is more than is covered, and with one silent server it made a majority. So the two intact servers there
took no part. They alone had the best log, which the other six waited to reach.

**Fix.** Its own disk counts as doubtful only if no other at its site does. The other six already reckoned that way.

**Tests.** `eight_servers_rule_though_the_best_log_is_beside_an_empty_folder`, a row in `recovery_cases`, and the fault `lasting-eight-two-empty`. The model of rejoining calls the same function.

**Cost.** None within the covered faults. A second loss at that site that leaves no trace is no longer allowed for by the server that suffered it.
