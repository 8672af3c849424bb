# What a packet costs

**Problem.** At 3,000 edits a second with 96 copies a server takes about 800 ms of processor time a second, and the target is a third of that with `visible_ms` no worse. **It is missed: the gain is 5%.**
A profile on another machine had put 41% of the engine in tokio, axum, tungstenite and our queues, 31% in `Server`, and 28% in the kernel. So we began with those layers.

## Each change

`bench/main_job.py --seconds 6 --threads shapes=20000`, on 32 idle EPYC cores, by turns, with seeds 8801 to 8803. The p99 of such short runs went from 54 to 78 ms with no regard to the row, so it is left out.

| | a server, ms/s | its engine | p50, ms | kept |
|---|--:|--:|--:|---|
| as it was | 761, 750, 756 | 607, 599, 592 | 47.0, 47.0, 46.9 | |
| a connection polls only what has been woken | 748, 738, 761 | 597, 589, 600 | 46.8, 46.8, 46.9 | yes |
| **and the engine writes to sockets itself** | 672, 675, 685 | 527, 516, 527 | 46.4, 46.4, 46.4 | yes |
| and second feeds 12 ms apart | 667, 633, 659 | 509, 484, 485 | 46.6, 46.3, 46.4 | no |
| that, with no poll for a copy's edit | 649, 678, 646 | 475, 505, 486 | 46.4, 46.5, 46.3 | no |
| that with polls, and half the feed's sends | 606, 642, 632 | 460, 486, 465 | 47.7, 47.8, 47.7 | no |
| or with rounds of 2.5 ms | 545, 557, 569 | 428, 437, 418 | 47.1, 47.1, 47.2 | no |
| or of 4 ms | 472, 440, 453 | 364, 345, 337 | 49.1, 48.6, 48.5 | no |

At the full size, for 8 s, with seeds 9621 to 9623. The host was busy during the third seed's last two runs.

| | a server, ms/s | its engine | p50 | p99 |
|---|--:|--:|--:|--:|
| 0.5.0 | 802, 808, 791 | 615, 616, 606 | 47.4, 47.5, 47.0 | 56.1, 52.7, 52.0 |
| now | 736, 762, 784 | 544, 554, 555 | 46.7, 46.8, 46.8 | 51.7, 51.9, 52.0 |
| with rounds of 2.5 ms, and second feeds 12 ms apart | 644, 640, 643 | 460, 464, 472 | 47.5, 47.4, 48.8 | 53.1, 72.4, 61.3 |

Meanwhile the trailing copy has gone from 39 ms/s to 53, for a cause that we did not look for.

## What is left is packets

The engine in the fourth row, by `perf`:

| | % |
|---|--:|
| `send`, of which waking the receiver is 23, and the rest of loopback's receiving 10 | 44 |
| `Server::poll` | 15 |
| `epoll_wait`, which is mostly going to sleep | 10 |
| taking inputs into `Server` | 5 |
| `recv` | 5 |
| all else | 21 |

**We had guessed wrong that polls matter.** Free polls would save a ninth of a server, and skipping those for copies' edits showed nothing. So no part of a poll keeps a flag of what has changed.
The kernel and the log alone take about 390 ms/s, where the target is 265. Only fewer packets and fsyncs can reach it. A third of the engine is the receivers' work, which a sender pays only on one machine.

## Direct writes

The connection's task lends its stream while it waits for something to write. **Any waking of that wait ends the loan at once,** so a direct write cannot overtake a queued frame, or the news of a level or of other nodes.
The prototype had a flag that the task set and cleared, which leaves a gap between a waking and the task's turn.

- Only a task on the engine's own thread lends. So connections beyond 128, and those with large frames, stay in the pool.
- A pong that is half written also ends it. What finds no room is kept, and goes first.
- Browsers' bundles are paced by their task, so they do not gain.
- When a socket moves to another runtime, tokio drops its wakers. The prototype's readers then slept for good. A move now wakes whoever waits the other way.
- `FuturesUnordered` of one future, which we used to skip idle branches, wakes its task again after every poll. Replacing it gained 1%, which is within the noise.

## Second feeds

`loft-sim delays --copies 45 --rate 500 --seconds 4`. The first send after a pause still waits only 4 ms.

| least interval, ms | a copy's packets a second | stalls: p99 | loss: p99 | a hang: slowest |
|--:|--:|--:|--:|--:|
| none | 656 | 50.5 | 52.1 | 52.9 |
| 8 | 601 | 51.0 | 52.7 | 55.3 |
| 12 | 561 | 54.2 | 53.6 | 57.6 |
| 16 | 542 | 56.2 | 54.7 | 64.6 |

We chose 10, and the test of a line of 0.3 Mbit/s by TCP failed, with 15.95 s against its limit of 14.17. That figure is 13.8 today, and intervals of 4.1, 4.3, 5, 8, 9.9, 10.1 and 12 ms gave 13.8, 15.8, 14.2, 13.9, 14.8, 14.3 and 14.2.
So it moves with any change of timing, and today's build passes by luck. Taking 8 because it passes would be no fix. The change is worth 3%, and waits until such a line catches up sooner, as by fetching from both other sites at once.

## Rounds

`experiments/rounds` closes a batch 0.4 ms before each round, syncs once in it, and sends bundles with no turns. Each site's rounds have another phase, since a real wire is no whole number of rounds long.
An edit then waits twice, once at each site, in place of six times. At 2.5 ms that saves 15%, and the p99 was worse in all three runs. At 4 ms it saves 30%, for 2 ms at the median.

It is only a bound, and has not been through the tests. It uses the wall clock, a lone edit waits, and by our sum its 1,200 bundles a second pass a line's 1.5 Mbit/s. A whole one would need these, of which none is built:

- `LOG_INTERVAL` and the beat's sleep move from `node/src/lanes.rs` into `Server::write_log`, where the simulator runs them.
- A round begins a period after the last, by the server's own clock, or at once after a pause. A neighbour's word of what it holds pulls it forward, which keeps a site in step with no common clock.
- Two of the three paths send in each round, in rotation.
- The period grows with the rate. The simulator's calm test allows 50 ms at 500 edits a second, and is at 49.7 without the log's interval.
