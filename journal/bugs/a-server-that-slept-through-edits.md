# A server that slept through edits

**Found by** a tester, with `operator-status-well-with-resting-server-behind`.

**How it showed.** A resting server was out of reach while its layout woke, took an edit and a release, and rested again. It lacked both for up to a day, and `loft status` exited with 0.

**Cause.** Servers rest without a peer that they cannot reach, and nothing compared resting servers.

**Fix.** Status counts a resting server that is at an earlier ruling as not caught up. After a server comes to rest, its machine asks each peer's until that is seen to rest too, and wakes the layout if one is behind.
Staying awake for a silent peer would keep every layout of a dead machine in memory.

**A wrong guess.** My first test cut the link with `cuts.json`. That drops messages but lets the connection through, which wakes the server, so the test needs a proxy.

**Test.** `a_server_that_rested_through_a_cut_catches_up_with_nobody_calling`.

**Cost.** One request to each peer for each rest, and one every 5 s to a peer that is silent.
