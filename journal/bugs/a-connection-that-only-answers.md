# A connection that only answers

**Found by** the model tester `clients`, in three forms.

| how it showed | cause |
|---|---|
| A 6 MB edit on a link of 250 kB/s was never saved. The client sent 148 MB in 600 s. | Patience wore off for each 10 s that a connection *lasted*, so it could not grow once one attempt took that long. |
| With `fsync` hung at two servers of its site, a client saved two edits elsewhere, and then none. | A connection that lasted 1 s started a new round. Once a stall took that long, the round never reached its last entry, the other site. |
| 6 to 9 of 30 folders did not open in 60 s, though the site that had what they needed was in reach. | A round had one far server, drawn at random, and gave it 12 s. |

The model tester `core` then found the same on the way down: at 30 kB/s a frame of 256 KiB takes longer than the longest silence, so a copy stopped for good at a colleague's 1 MB edit.
While a copy is catching up, the silence that it allows now doubles at each attempt too.

**Fix.** One rule for the first two: a connection works only when it has just saved an edit, or has none to save. Nothing else forgives a timeout or starts a new round.
Relays go by it too. An attempt sends a large edit from its first byte, so each that runs out doubles the time for each byte. A copy that went home and could not
save there stays away twice as long. For the third, a node that answers and lacks something widens the round to every far server, and one that has answered gets no allowance for distance.

**Not done.** A server could report the bytes that it has received, and then no attempt would be wasted. The frames are put together in the node's socket code, below the
session that would have to answer, and the doubling alone ends the hang. Putting all far servers in every round was worse: a copy whose own network is down would wait
5 s, not 1 s, before it tried its own site again.

**Tests.** The last four in `crates/copy/tests/transcripts/failover.rs`, and `a_copy_that_went_home_in_vain_stays_away_longer_until_its_site_saves`.

**Cost.** A large edit on a slow link is sent up to about three times over. After a site has failed to save several times, a copy may stay at another for 64 s longer than it need.
