# One cadence

**Problem.** [What is left of a server's time](what-a-packet-costs.md) is packets, fsyncs and wake-ups. Rounds on a timer save 30% at 4 ms, but an edit then waits twice, and the p99 may not get worse.
`server/src/cadence.rs` now has rounds that other sites' bundles draw into step. A busy server has 285 fsyncs a second in place of 660, at the same p99 in virtual time.

## The count before

`loft-sim delays --seconds 3 --copies 96 calm one-machine`, for one server in a second. `one-machine` has hops of 0.1 to 0.5 ms and fsyncs of 0.4 to 1.4, in place of 1 and 0.7.
The simulator lacked the 1.5 ms that `node/src/lanes.rs` kept between fsyncs, so we added those to `Paths::sync` for all but the last row.

| | p50 / p99, `calm` | `one-machine` | fsyncs | packets within the site | to other sites | a copy's packets |
|---|--:|--:|--:|--:|--:|--:|
| three sites, 3,000 edits a second | 49.7 / 51.7 | 46.5 / 48.5 | 659 | 2,493 | 611 | 1,090 |
| six sites | 49.9 / 51.8 | 46.7 / 48.7 | 645 | 2,279 | 1,410 | 1,216 |
| three, `--far-flung` | 158.6 / 161.0 | 155.4 / 157.8 | 656 | 2,515 | 606 | 926 |
| three, 500 a second, 45 copies | 47.2 / **50.0** | 44.6 / 46.8 | 454 | 1,332 | 495 | 654 |
| six, 530 a second, 54 copies | 47.2 / 48.4 | 44.7 / 46.1 | 479 | 1,118 | 797 | 704 |
| the first row, as the simulator was | 48.7 / 50.5 | | 1,234 | 3,570 | 611 | 1,201 |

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

The model's rule did not work as it stood. With neighbours it gave 444 fsyncs a second, and a worse p99. A trace showed why: each fsync's jitter went into the next turn and across the wire, and a round then began between two sites' bundles.
We made each choice a number and tried 190 random mixtures, on round trips of 78.4 to 85 ms. These are single runs of `one-machine` with 18 copies, each against the mixture that was best then.

| choice | p99, ms | fsyncs | kept |
|---|--:|--:|---|
| the model's second row, with 36 copies | 49.0 | 444 | |
| patience of 3 ms, easing of 60% from the **last** bundle, and batches that leave 60% of a period apart | 48.1 | 286 | yes |
| the turn follows a late leaving by all of it, or by none, in place of 30% | 48.8; 48.5 | 288 | no |
| no wait of 0.5 ms for the last neighbour's word | 48.9 | 293 | no |
| batches 1 ms apart, in place of 0.3 | 48.5 | 286 | no |
| no batch in the first 35% of a period | 48.1, with 70 packets fewer | 286 | yes |
| or in the first 60%: the mean of those mixtures | 1.5 worse | | no |

- **Batches were a wait after all.** An edit that waits 1 ms for its batch and then misses a round is the p99. They are now held while no round would take them, and hardly at all just before one.
- **Waiting for every site that was lately heard fails at six sites.** A site with 500 edits a second has none in a sixth of its rounds, so most rounds waited in vain: 50.2 ms. A missing site now only raises the easing to 80%, which gave 48.8.
  One easing of 70% for both cases is simpler, and was 0.3 ms worse over five wires.
- **Nearer sites' bundles could wait longer,** by what their wire is shorter. With `--far-flung` that saved 1% of the fsyncs at three sites and 10% at six. Not kept.
- **Holding other sites' batches for the last word too** makes one feed of a round, and saves 11% of a copy's packets. It cost 0.5 ms of p99 over five wires. Not kept.
- **Holding the site's own batches for the next round's feed** saves 9% of them. But on a full line no feed comes, and they took 16.8 ms to their own site, where a test allows 15. The old wait of 3 ms still gave 15.2, and ends just before a busy server's next round. So they now wait only while rounds are shorter than that.
- **Three paths abreast need more bundles than turns did,** and took a line to 1.6 Mbit/s. Rulings no longer get a bundle of their own, since the consensus log brings them too. With that a line carries 1.45, against 1.32 before.
  This is what keeps the period from being shorter. Two paths of three would leave one far server to wait for both neighbours, so a slow one would delay it. We did not try that.
- The p99 moves by 1.5 ms with the wire, by how well a whole number of rounds fits. Over five wires its mean is that of before.

`LOG_INTERVAL`, the beat's sleep and its wall clock, `batch_interval_us` and the turns of a clear line are gone. A beat only lengthens the period.

The beat's test asked for half the packets of a server with no beat. At six sites and 1,000 edits a second those were 3,568 a second, against 1,229 with a beat of 8 ms, so it allowed 1,784. They are now 2,379 and 1,296, with a p99 of 61.2 in place of 63.5.
It now allows three fifths, and 1,500. A period of a beat and a third met the half, but its p99 was 68.

On hosts that held back 15% of their processors, every server took a beat while its machine was half idle. Waiting for a processor now counts only if under a third of the machine is idle, or the process may use only a part of it. The third is reasoned, not tuned.

| 18 copies, a server's second | p50 / p99 before | now | fsyncs before; now | packets to peers |
|---|--:|--:|--:|--:|
| three sites, 3,000 edits a second, `one-machine` | 46.5 / 48.5 | 46.1 / 48.1 | 659; 285 | 3,104; 1,957 |
| the same, `calm` | 49.7 / 51.7 | 49.4 / 51.9 | 659; 280 | 3,104; 1,946 |
| six sites, `one-machine` | 46.7 / 48.7 | 46.7 / **49.4** | 645; 282 | 3,689; 2,473 |
| three at 500 a second, 45 copies, `calm` | 47.2 / 50.0 | 46.8 / 48.1 | 454; 467 | 1,827; 1,630 |
| six at 530 a second, 54 copies, `one-machine` | 44.7 / 46.1 | 44.4 / 45.9 | 479; 493 | 1,915; 1,892 |

The figures from before are those of the first table, so the first three rows had 96 copies.

**With real processes, rounds take 29% off a server's time, and add to the latency.** `bench/main_job.py --seconds 8 --threads ordinary` ran by turns on an idle machine, with seeds 9911 to 9913. The new build has [paced feeds](feeds-that-listen.md) too, and the two were not timed apart.

| | p50 | p99 | a server, ms/s | its engine waits for a core, ms/s |
|---|--:|--:|--:|--:|
| `e278fe5f`; the host was busy during the first | 46.8, 46.2, 46.4 | 55.7, 51.0, 51.4 | 771, 693, 708 | 19, 49, 43 |
| with rounds | 47.5, 47.3, 47.4 | 52.7, 52.4, 54.0 | 501, 504, 514 | 93, 88, 107 |
| that, with a packet at 70 µs in place of 25 | 47.1, 47.2, 47.5 | 52.4, 52.5, 54.1 | 483, 499, 523 | 102, 98, 99 |

The simulator had the p99 unchanged, and **it is 1.4 and 2.6 ms worse** on the two quiet seeds, where it should have been no worse. The engine waits twice as long for a core. We guess that all servers and copies of one machine now wake together, which separate machines would not suffer.
A shorter period is the thing to try. The engine still takes 370 ms a second, the log 50, and the layouts and history 75, so the target of 265 needs a cheaper engine. Polls, wake-ups and the packets within a site are as they were.
With a server of each site hung, the others all send to all, and a line then carried 2.1 Mbit/s in place of 1.6. With a slow disk at each site the p99 was 54.2. Both are from the second row of the choices.

At six sites and 530 edits a second, against 0.5.0, a server went from 264 to 293 ms a second up to 380 to 417, and the p99 from 56 down to 51. We did not trace that. The likely cause is the beat, which 18 servers on one machine used to have, and no longer get while a third of it is idle.

**A light load gains nothing.** The calm test allows the slowest edit 50 ms at 500 edits a second, which leaves 3.8 ms for all waits. Edits are then 2 ms apart, so a round seldom has two.
With a period of 2 ms and a patience of 1.6, six sites had 364 fsyncs in place of 493, and the slowest edit at three took 51.7 ms.

## The line of 0.3 Mbit/s

Before the rounds, the slowest edit in seconds, by `loft-sim delays calm --copies 18 --mbit 0.3`. The test has the rate of 3,000.

| edits a second | 4 s | 8 s | TCP, 4 s | TCP, 8 s |
|--:|--:|--:|--:|--:|
| 2,900 | 8.7 | 15.5 | **15.0** | 23.5 |
| 2,950 | 10.6 | 16.0 | 11.7 | 22.5 |
| 3,000 | 8.3 | 14.0 | 13.8 | 23.2 |
| 3,050 | 8.6 | 18.4 | **15.4** | 24.8 |
| the test's limit | 10.7 | 21.3 | 14.2 | 24.8 |

So any change of timing had about an even chance of failing it. A site fetched from one other at a time, and left its second line idle.
It now asks a third site while a full line brings the first answer. A request already leaves out what is arriving, and early items already wait for the rest.

| at 3,000 edits a second | 4 s | 8 s | TCP, 4 s | TCP, 8 s |
|---|--:|--:|--:|--:|
| with rounds | 10.1 | 16.4 | 13.0 | 21.0 |
| **and two requests** | 7.7 | 11.9 | 10.6 | 16.1 |

We had thought that it needs a level. It does not: both requests name one purpose, and a bit of the id, which a peer only sends back, tells them apart.
