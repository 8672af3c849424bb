# A server at a light load

**Problem.** With six sites and 530 edits a second, a server took 380 to 417 ms of processor time a second, where 0.5.0 took 290. **It is a trade against latency, and nothing was changed.**

## Why 0.5.0 took less

It took a [beat](one-beat.md) whenever its engine waited for a core, even on a machine that was mostly idle. On 12 cores, where later programs may take one too, single runs gave 266 ms a second for 0.5.0, 232 for 0.6.0 and 274 for `65e5582a`.

## What a server does

The engine is about half kernel: sending 25%, going to sleep and waking 15, and receiving 5. `Server::poll` is 18%, and taking messages in 9.
`experiments/servers/knobs.patch` counts one server's second: 1,690 packets to copies, 910 to neighbours, 590 to other sites, and 400 to 500 fsyncs. Edits are 1.9 ms apart, so nearly each has a round of its own.
Of its polls, 255 only take a bundle that then waits for a round, and about 300 take a neighbour's word that changes nothing. That word is what keeps one slow server from delaying an edit.

## What was tried

`bench/main_job.py --seconds 5 --clients 48 --up=--sites=6 rate=530,shapes=20000` on an idle machine of 32 cores, by turns, with seeds 4401, 4403 and 4405. Each row but the first has the second's change.
The p99 was 52 to 98 ms with no regard to the row, so only the median is given.

| | a server, ms/s | p50, ms | its log's wake-ups |
|---|--:|--:|--:|
| `65e5582a` | 304, 295, 300 | 43.6, 43.3, 43.4 | 725 |
| vectors compared entry by entry, with no search: `vectors.patch` | 285, 310, 299 | 43.4, 43.5, 43.4 | 710 |
| no wait for a round when a bundle comes | 327, 308, 298 | 43.1, 42.9, 43.6 | 760 |
| second feeds 12 ms apart | 321, 300, 307 | 43.4, 43.4, 43.5 | 720 |
| rounds as for twice the load | 325, 305, 269 | 44.4, 44.5, 44.1 | 605 |
| as for four times | 290, 263, 260 | 46.4, 46.2, 46.0 | 475 |
| a beat of 4 ms | 260, 256, 248 | 47.1, 47.0, 46.9 | 410 |

Only fewer rounds show: 15% less costs 3.6 ms on every edit. We had put vectors at 6% of the engine, and their gain is lost in the noise, so that change is left out.

## The tests that pass by their dice

`loft-sim delays --seed` draws other dice. A host of few packets had a p99 of 70 to 81 ms on twelve runs, against a limit of 80. Behind a full line a site's own edits took 13.0 to 13.8 ms on eight runs of 4 s, and 17.2 on the first of 8 s, against 15.
The pacing is as it was. `and_whatever_the_dice` and `so_it_does_whatever_the_dice` try 20 seeds each, and are expected to fail.

## What level 9's fixes cost

- **A lone server's second fsync.** At 500 edits a second, on a disk that builds kept busy, an edit took 4.0, 5.5 and 5.5 ms at the median with 0.6.0, and takes 11.8, 12.7 and 7.8. The p99 went from 10 to 15 ms up to 17 to 30. Processor time is the same.
  It stays. Only a mark that is written once the commit is durable tells damage from a torn write, and it must be durable before the acknowledgement. A thread of its own for the mark would spare an edit the wait for the last commit's, a third of the whole at most. That is not built.
- **Digests** are on no edit's path. The arbiter compares registers every 20 s, and the noted ranks are hashed only for a status. `loft status` of an idle ship took 0.7 to 1.0 s with 0.6.0, and takes 0.7 to 0.8.
