# One cadence

**Problem.** [What is left of a server's time](what-a-packet-costs.md) is packets, fsyncs and wake-ups. Rounds on a timer save 30% at 4 ms, but an edit then waits twice, and the p99 may not get worse.
**Nothing here is built,** since wrong answers came first. These are the counts, a model, and the design that it supports. No process was timed.

## The count

`loft-sim delays --seconds 3 --copies 96 calm one-machine`, for one server in a second. `one-machine` has hops of 0.1 to 0.5 ms and fsyncs of 0.4 to 1.4, in place of 1 and 0.7.
The simulator lacks the 1.5 ms that `node/src/lanes.rs` keeps between fsyncs, so we added those to `Paths::sync` for all but the last row.

| | p50 / p99, `calm` | `one-machine` | fsyncs | packets within the site | to other sites | a copy's packets |
|---|--:|--:|--:|--:|--:|--:|
| three sites, 3,000 edits a second | 49.7 / 51.7 | 46.5 / 48.5 | 659 | 2,493 | 611 | 1,090 |
| six sites | 49.9 / 51.8 | 46.7 / 48.7 | 645 | 2,279 | 1,410 | 1,216 |
| three, `--far-flung` | 158.6 / 161.0 | 155.4 / 157.8 | 656 | 2,515 | 606 | 926 |
| three, 500 a second, 45 copies | 47.2 / **50.0** | 44.6 / 46.8 | 454 | 1,332 | 495 | 654 |
| six, 530 a second, 54 copies | 47.2 / 48.4 | 44.7 / 46.1 | 479 | 1,118 | 797 | 704 |
| the first row, as the simulator is | 48.7 / 50.5 | | 1,234 | 3,570 | 611 | 1,201 |

- `one-machine` has the real median, 46.7. The real p99 is 3.5 ms higher, presumably for the processors that the simulator leaves out.
- A server has 10.7 copies, so in the first row those have 11,600 packets, both ways, and its peers 3,100. **The feed is most of the cost,** and its sends follow the fsyncs.
- The calm test allows 50 ms at 500 edits a second. With a node's spacing the slowest edit of 3 s took 51.0, so moving that into the server as it is would probably fail it. A light load must wait less than it does today.

## Waiting only once

An edit need not wait at the far site if that site's round begins as its bundle comes. With one period and one phase for each site, that takes a wire which is a whole number of periods long.
So the period cannot be fixed. Let bundles set rounds off, and the sites may find one that fits:

1. A site's own batches leave at least *least* apart, with the end of any round.
2. They begin a round by themselves a *period* after the last left. So a lone edit does not wait.
3. Another site's bundle begins one once every site that was lately heard has sent its own, or after some *patience*. A later bundle gets an fsync of its own, and so never waits for a period.
4. A round that comes early waits for a share of what is left of the period, within the patience. This *easing* evens out the gaps, which otherwise wander.

`experiments/rounds/phases.py` models that at 3,000 edits a second, with each site as one node whose save takes 0.7 to 1.4 ms. A cell has p50 / p99 above the longest wire, without the copies' hops, and then fsyncs and feeds a second. Each is one run.

| least, period, patience, easing | a wire of 40 ms | 41.3 | 42.7 | 40, 34.7 and 29.4 | six sites |
|---|--:|--:|--:|--:|--:|
| 3, 4, 1, none | 5.0 / 8.1; 280, 262 | 5.1 / 8.2; 281, 261 | 5.2 / 8.3; 306, 275 | 3.9 / 7.8; 384, 370 | 5.1 / 8.1; 520, 503 |
| **3, 4, 1.5, a half** | 5.1 / 7.8; 236, 230 | 5.1 / 8.5; 243, 235 | 5.4 / 8.7; 276, 256 | 4.1 / 8.2; 327, 315 | 5.7 / 8.6; 432, 419 |
| 3, 5, 1.5, a half | 5.9 / 9.7; 234, 214 | 5.8 / 8.4; 211, 208 | 5.5 / 8.5; 186, 184 | 4.1 / 8.1; 201, 199 | 5.7 / 9.2; 387, 377 |
| 4, 6, 1.5, a quarter | 6.4 / 10.6; 204, 185 | 5.7 / 8.9; 169, 167 | 5.7 / 9.1; 165, 163 | 4.9 / 10.2; 245, 242 | 6.3 / 10.4; 283, 273 |
| 4, 4, 2, a half | 6.4 / 9.4; 354, 292 | 6.4 / 9.4; 355, 310 | 5.8 / 9.3; 293, 262 | 4.7 / 9.2; 373, 277 | 6.5 / 9.5; 400, 383 |

Three sites do fall into step: about 250 fsyncs in place of 660. With 0.6 ms for the copies' hops, the second row's p99 is 48.4 to 49.3 against today's 48.5. So it may need a period a little under 4 ms.
Unequal wires and six sites gain less. With no room between *least* and the period, sites keep in step badly.

**That will not reach 265 ms/s.** Rounds of 4 ms on a timer took a third off, and this has about as many. The trailing copy, the live layout and the history take about 100 by themselves.

We dropped one simpler rule without a trial: a single gate, at which a late bundle waits for the next round. If one round too many is in flight, every bundle then waits, and nothing ends that.

## In the server

The model has no neighbours, so whether a site's three servers keep in step is the first thing to try.

- One `Cadence` in `Context` decides when `write_log` hands its records over, and when `show` may promote the site's own batches. Records still join the task in each poll, which keeps their order. A task with a condition, a bookmark or anything else but items and consensus records goes at once.
- Count the period from when the site's batches were last *shown*. That takes a majority's word, so neighbours agree on it within a hop, with no clock and no new message.
- The period grows with the greater of all edits a second and three times the site's own, so that one busy site keeps to its line's 1.5 Mbit/s. A beat only lengthens it.
- `LOG_INTERVAL`, the beat's sleep, `Beat::wait_us` and `hold_us`, and `Lines::turn_us` go. All three paths send abreast, and turns remain only on a full line. 0.5.0 still sends `Company::Later`.
- Batches stay as they are. A server has 333 edits a second, so one batch a round saves few packets, and needs a hop's lead over the fsync.
- Handouts already ride on word of what is held, and are the quickest way round a dead path. Their own deadline must only move past the round.
- A second feed that waits 4 ms would be written to in every round.

## The line of 0.3 Mbit/s

The slowest edit in seconds, by `loft-sim delays calm --copies 18 --mbit 0.3`. The test has the rate of 3,000.

| edits a second | 4 s | 8 s | TCP, 4 s | TCP, 8 s |
|--:|--:|--:|--:|--:|
| 2,900 | 8.7 | 15.5 | **15.0** | 23.5 |
| 2,950 | 10.6 | 16.0 | 11.7 | 22.5 |
| 3,000 | 8.3 | 14.0 | 13.8 | 23.2 |
| 3,050 | 8.6 | 18.4 | **15.4** | 24.8 |
| the test's limit | 10.7 | 21.3 | 14.2 | 24.8 |

So any change of timing has about an even chance of failing it, and such a line must catch up sooner first. A site fetches from one other at a time.
A second purpose beside `FarGap` could ask the third site while a full line brings the first answer. A request already leaves out what is arriving, and early items already wait for the rest. Reports name purposes, so it needs a level.
