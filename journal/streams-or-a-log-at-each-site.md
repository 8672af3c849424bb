# Leaderless streams, or a consensus log at each site

An edit is saved when a majority of its site has fsynced it. The usual way to get that is a Raft log at each site. Loft
lets every server append to a stream of its own instead, which costs version vectors, gap filling, sealing and a restart
rule. I built the Raft version to see whether that buys anything: `experiments/site-log`.

## The comparison

One site of three servers, 134 copies, 1,000 edits a second, 10 seeds of 10 s, with the fault 2 s in. It runs the real
`loft-server` and the real `loft-consensus` (raft-rs) **in virtual time**: links take 0.2 to 0.4 ms, an fsync 1.5 to
2.5 ms with group commit, and processing takes nothing. Both sides batch at 1 ms, and copies leave a silent server after
100 ms. "Saved" ends at the acknowledgement, and "shown" when every running server of the site knows. Times are ms.

| fault | design | saved p50 | saved p99 | saved max | shown p99 | over 250 ms, of 99,975 | messages/s |
|---|---|---|---|---|---|---|---|
| none | streams | 4.2 | 5.6 | 7 | 5.5 | 0 | 5,535 |
| | Raft | 4.7 | 6.3 | 7 | 6.1 | 0 | 8,369 |
| a follower stops | streams | 4.5 | 6.3 | 105 | 6.0 | 0 | 4,445 |
| | Raft | 4.9 | 6.8 | 105 | 6.5 | 0 | 4,994 |
| the leader or arbiter stops | streams | 4.5 | 6.3 | 106 | 6.0 | 0 | 4,441 |
| | Raft, elections after 550 to 750 ms | 4.9 | 526.5 | 693 | 526.5 | 3,737 | 4,793 |
| | Raft, timers 5 times faster | 4.9 | 34.7 | 148 | 34.7 | 0 | 5,378 |
| its fsync takes 50 ms | streams | 4.5 | 6.2 | 7 | 39.7 | 0 | 4,834 |
| | Raft | 5.6 | 98.8 | 102 | 100.0 | 0 | 8,369 |

## What it shows

- In calm there is little in it: half a millisecond, the hop to the leader.
- When the leader stops, Raft stalls everybody until an election. With streams only the dead server's copies wait, and
  only for their own timeout.
- Raft with elections after 110 to 150 ms also stays under 250 ms. So streams are not the only way to meet that target.
  They keep p99 where it was, and a false alarm moves one copy where it would depose a leader. This model has no
  scheduling stalls, so it does not show what such short timers would cost on a busy machine.
- The slow-disk row flatters streams somewhat. Our wrapper delivers nothing at the leader before its own fsync, and a
  Raft tuned for this could.
- The 39.7 ms surprised me. Those edits were late only at the slow server, in bursts about as frequent as cuts. My
  reading, not tested further: the others learn that a ruling has committed before the arbiter delivers it to itself,
  and their batches then wait there for a gap fill.

Streams stay. A log at each site would still need most of the machinery between sites: one stream a site, with
dependencies and gap filling.
