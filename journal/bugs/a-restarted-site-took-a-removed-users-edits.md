# A restarted site took a removed user's edits

**Found by** a model tester, with sites 80 ms apart.

**How it showed.** Site c was killed, a user was removed, and c was started ten seconds later with every link up. His script's deletion was saved there.

**Cause.** A server took tokens once it had caught up with its own site, which had missed the ruling too. A machine took them from its stored mirror, and a relay from whatever its server had. A node that had stood still did the same.

**Fix.** Whoever teaches a gate vouches for it, 2.5 s at a time, and a gate that is in doubt holds tokens back.

| node | is vouched for once |
|---|---|
| a server of the first layout | it shows the rulings of most of each site; after 1 s, of most of all servers; after 5 s, of whoever has answered. It fetches what a peer in reach has told of for up to 30 s |
| a machine | its resident server is, or the arbiter has confirmed its mirror, or after 5 s |
| a server of another layout | its machine is, and after a pause it has heard from its peers |
| a relay | its server is, and has said so on a connection that has not lapsed |

The 2.5 s are less than the 3 s for which a removal waits for a silent node. So a process that was passed over is in doubt when it runs again, whichever thread wakes first.

| option | verdict |
|---|---|
| Make it a kind of outage | That ends every connection, so each stall of a loaded server would drop its copies. Doubt only holds their edits |
| Wait for an arbiter | An election takes longer than a round trip, and says nothing of what this server has applied |
| One deadline of 5 s | A site with a long backlog would take tokens while it knows that it is behind |
| Keep the flag among a mirror's terms | Built first. A full disk would then have lost its mirror at each start, as if the users had changed |

**Tests.** `a_site_that_was_down_or_stood_still_during_a_removal_never_takes_the_token`, and the three on briefings in the server's `register` scenarios.

**Cost.** After a start, a token waits one round trip between sites, 1 s if a site is down, and 5 s at a site that is cut off or while the first layout has no arbiter. The cluster's secret never waits.

**Left.** A child whose machine alone has stopped keeps its open connections, as a cut-off site does.
