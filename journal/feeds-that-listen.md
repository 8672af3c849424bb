# Feeds that listen

The measures are `swarm`, `bench/copies.py` and `loft-sim delays --host-packets`.

## The problem

A node spaced its sends by a guess: 70 µs for each copy, times the rate over 3,500, up to 20 ms. That was too slow for a good path and too quick for a bad one.

| measured on 0.5.0, with a forerunner of `swarm`, on a busy machine | p99, ms | target |
|---|--:|--:|
| 1,500 copies at 10,000 edits a second, six sites, no relays; the wire is 40 | 71 | 50 |
| 25 copies on a host that takes 4,000 packets a second | 188 | 80 |

The simulator has no limit like TCP's window, so there the second case collapsed: 75 copies at 500 edits a second, 25 of them on that host, had a p99 of 14.6 s after one second, and 402 disconnections.
The second feed was half of all bytes to copies.

## The draft

**A throttle for each connection.** Some writes end with a `Probe`, which the copy answers as it reads it. An answer that takes longer than the quickest has waited in a queue. Three late ones widen the gap between writes, and prompt ones narrow it.
While one is overdue, the connection gets only what goes with its heartbeats. The guess is deleted, and a packet's price goes from 70 to 25 µs. A copy is probed only if its hello has level 8, so 0.5.0's get the plain budget.

**A second connection that dozes.** While the first is fed steadily, the copy tells the second to send no edits. With each heartbeat that says what it has withheld, and the first must have brought it. If not, or after a silence of two usual gaps, the copy wakes it, and it goes on from the last such word that was made good.
A tab has no timer for that, so its second stays awake.

| `loft-sim delays`, single runs | the guess | the draft |
|---|--:|--:|
| `--copies 96 --rate 3000 --seconds 4`, calm: bytes for each copy and edit | 46.2 | 26.8 |
| a copy's packets a second, both ways | 1,202 | 1,079 |
| p99 / slowest, calm | 50.5 / 51.4 | 50.4 / 51.5 |
| the same under stalls | 52.2 / 56.3 | 52.4 / 56.0 |
| `--copies 45 --rate 500 --seconds 4`, calm: bytes; packets | 51.9; 656 | 52.2; 684 |
| p99 under loss; a hang's slowest | 52.1; 52.9 | 52.1; 53.2 |

Those are from before the throttle's last six changes, below. Packets fall little, since the cheaper price gives first connections more. At 500 edits a second the feed is too uneven to doze.

## What failed on the way

`--copies 75 --rate 500 --seconds 8 --host-packets 4000 calm`, or 6 seconds in the first two rows. Each row adds to the last.

| | p99, ms | what was wrong |
|---|--:|---|
| a probe every 24 writes | 25,303 | A new connection had no quickest answer, so nothing was overdue. Each reconnection sent at full pace into the queue |
| overdue also with no answer yet | 7,578 | One prompt answer at a burst's start allowed 24 more writes, which is 0.9 s of queue |
| 2 writes to a probe after a pause, doubling | 8,637 | The first probes went with the first feed, so the quickest answer had waited too |
| quiet connections are probed; 3 writes to a probe | 959 | We took the connections to be changing places, since a gap of 25 ms looks like a late first |
| that allows for the usual gap | 201 | An overdue probe was followed by another for ever, so no answer counted as new evidence |
| one such follower at most, and a quarter of a round trip over 20 ms as the least gap | 83 | The gap narrowed too soon |
| **an eighth of the gap as the wait that is allowed, in place of a quarter** | **78** | The longest queue is 25 ms, which seems to be when a mark goes to all copies at once. It is otherwise about 10 |

Narrowing the gap by a 128th in place of a 32nd gave 77 too. Two writes to a probe gave 85, since the answers then take nearly a third of the packets.
Woken connections were at first sent frames that each stand alone. At 500 edits a second false naps then raised the bytes to 68. They now share a second packer, which starts afresh at each waking.

Not built, and why:

- An answer to every packet would double what a node reads.
- TCP's own count of what is unacknowledged needs no message, but delayed acknowledgements blur it, and the simulator would not run it.
- A gap that jumps at one late answer: the last of 1,500 copies would always have just had a stall.

## Real processes, and what they showed

`bench/copies.py --seconds 3` at 10,000 edits a second, three times by turns, on 32 EPYC threads, with no link-time optimisation. `--only 250` gives a server 83 copies, and `--only 750` gives it 250.
**The machine was overloaded.** Eighteen servers took 0.7 to 1.9 threads each, and one edit in a hundred was made over 20 ms late. So these compare designs on busy hosts, and say nothing of the target of 50 ms. None lost an edit or a connection.

| copies of a server | | p50, ms | p99 | a server, ms/s | a first's reads a second |
|--:|---|--:|--:|--:|--:|
| 83 | the guess | 72, 73, 66 | 148, 499, 84 | 1,105 | 83 |
| | no guess, and no probes | **66, 63, 62** | **89, 88, 83** | 1,340 | 160 |
| | the draft's throttle | 78, 78, 75 | 115, 93, 100 | 1,415 | 98 |
| 250 | the guess | 86, 105, 92 | 138, 302, 338 | 1,760 | 65 |
| | the draft's throttle | 111, 114, 101 | 314, 368, 162 | 1,755 | 62 |
| 25 on a host of 4,000 packets | the guess | 172, 176, 175 | 215, 219, 218 | 740 | 92 |
| | the draft's throttle | **72, 74, 73** | **88, 96, 109** | 760 | 73 |

The rows without the guess had the [feeders](#threads-that-write) too. No second connection dozed for long, since such a feed is never steady. With 250 copies, a price of 12 µs in place of 25 changed nothing.

**The draft took jitter for a queue, and lost 14 ms by it.** It allowed a wait of an eighth of the gap, so each millisecond of a busy host's usual wait cost eight. The simulator had no jitter. `loft-sim delays busy-hosts` now has, and showed the same.

**Its 78 ms on the capped host was partly luck.** With 72 copies in place of 75 it gave 181, and with other dice 305. A log of every answer showed why. When traffic starts, an answer takes 130 ms, so three late ones take half a second, and the queue meanwhile grows to 280 ms.

| p99, ms; each row adds to the last | capped, 69 to 81 copies, 1 s | `busy-hosts --copies 18 --rate 1000` |
|---|--:|--:|
| no throttle | seconds | 62 |
| the draft | 75 to 305 | 81 |
| a wait is allowed up to six times the mean fall from one answer to the next | 839 with 75 | 62 |
| falls of over 8 ms do not count; fewer probes at a wide gap | 73 to 149 | 77 |
| after one wait of over 25 ms, the widest gap holds until the next answer | 71 to 76 | 77 |
| ten times the mean fall | 72 to 74 | 62 |

- A growing queue has no falls, and a busy host has many. But a draining queue has large ones, which made the third row blind.
- The jump at one late answer, which we had rejected, is harmless if it is not kept. After a mere stall the next answer is prompt, and ends it.
- Allowing less as the gap widens trapped busy hosts at the widest gap, with 80 ms.
- Over 8 s the last row gave 81 on the capped host. So the product allows twelve falls but at most 10 ms, and narrows by a 64th.

The calm test allows a slowest edit of 50 ms, and gave 50.2 while answers drew their hops from the same dice as other packets. The feed's price made no difference to that. With dice of their own it gives 49.6, where the guess gave 49.7.

**On separate machines the price of 25 µs loses.** With 1,500 copies, six-core servers and no rounds, the median host's p50 and p99 went from 80 and 151 ms to 94 and 166. A server's segments went from 52,000 a second to 83,000, and packets are what those hosts lack.
The second feed also grew, from 18 bytes an edit to 33, and to as much as 37 in the runs above. The likely cause is short naps: each waking sends frames that stand alone, and starts the woken connections' packer afresh.

Those were three runs against two, by turns. With rounds too, single runs on the same machines, which had grown noisier, had:

| a packet's price, µs | the median host: p50 / p99 | a first's reads a second | a second's bytes an edit | a server's segments a second |
|--:|--:|--:|--:|--:|
| 25 | 108 / 201 | 135 | 29 | 68,000 |
| 70 | 102 / 196 | 121 | 19 | 57,000 |
| 190, which is about the old guess at this rate | **91 / 184** | 102 | 18 | 50,000 |

Five more runs, with both controls, failed: their servers were not yet up when the copies dialled.

**So the rate spaces the feed again,** beside the throttle. The price is 25 µs up to 3,500 edits a second, and grows with the square of the rate, to the old guess's at 10,000. That form was chosen to leave the lower rates as tested, and was not timed by turns.
It gives up the 9 ms that one machine gained without the guess. The throttle hears a copy's path, and not the sender's own cost. A price that the node measures for its writes would suit both kinds of host, and is not built.

`--copies 27 --rate 3000 --seconds 4`, with no probes and the old price, and then with the table's last row:

| | calm | hang | slow disk | slow network | stalls |
|---|--:|--:|--:|--:|--:|
| slowest, ms | 51.3; 51.4 | 55.5; 55.5 | 52.3; 52.2 | 55.8; 56.4 | 56.2; 55.9 |
| bytes for each copy and edit | 48; 32 | 46; 36 | 48; 36 | 48; 41 | 48; 35 |

**An answer was taken for a flood.** A node refuses a connection that sends more while over two windows wait, and one large edit is more than that. Only a `Sync` was let through behind it. So an answer to a probe ended the connection, again after each reconnection, and the edit was never saved.
The simulator has no such guard, and the fault checks missed it. A test of queries found it by the 19 MB that it sets up with. What tends the feed may now follow a full window.

**A folder's next run could hide its last saved edit.** A throttled feed can come long after the acknowledgement, so a run that ends then stores the edit only as acknowledged. At a site that lacked it, the next run went on from the stored feed, and looked for its saved edits only if it was sent a snapshot.
With stalls at random socket calls and fsyncs, `folders::at_a_site_that_is_behind…` failed 29 of 321 runs, and none of 101 before the throttle. The run now looks in both cases.

## Tabs

A tab declines probes. Its worker answers only between frames, which would look like a queue, and its node already writes to it at most every 3 ms.

## The limit

A send in a burst costs 3 to 4 µs, or 5 to 7 if it wakes its reader on the same machine. The feed is about 20 bytes an edit, packed once.

| copies of a server, at 10,000 edits a second | first copy to last, at 5 µs | a send every | writes a second | their processor, ms/s | Mbit/s, with seconds dozing |
|--:|--:|--:|--:|--:|--:|
| 83 | 0.4 ms | 2.1 ms | 40,000 | 200 | 130 |
| 250 | 1.3 ms | 6.3 ms | 40,000 | 200 | 400 |

So 83 copies need add only 2.5 ms, and 250 add 7.6. Relays are planned by 250 copies and 2,500,000 edits a second for each node.
On the overloaded machine a write cost about 28 µs with 83 copies, and 38 with 250. That is a server's time beyond the capped run's, over its copies' reads, and it includes loopback's receiving.

## Threads that write

Only 128 connections share the engine's thread and get [direct writes](what-a-packet-costs.md#direct-writes). `experiments/feeders` leaves the engine 32. Up to four other threads take the rest, and each is woken once for a send. The same runs, all with the draft's throttle:

| | 83 copies: p50 | p99 | ms/s | 250 copies: p50 | p99 | ms/s |
|---|--:|--:|--:|--:|--:|--:|
| all on the engine's thread | 79, 89, 83 | 192, 655, 112 | 1,145 | 110, 417, 108 | 443, 1,056, 345 | 1,165 |
| **128 there, and the rest in the pool** | 80, 83, 76 | 104, 404, 98 | 1,335 | 107, 133, 94 | 225, 421, 309 | 1,895 |
| feeders | 78, 78, 75 | 115, 93, 100 | 1,415 | 111, 114, 101 | 314, 368, 162 | 1,755 |

We had guessed that the limit was a cliff. Lifting it is worse, since the engine then fills its core. Feeders are no better than the pool beyond the noise, so they stay out. They might win where cores are free, which was not measured.

## What is left

- The target of 10 ms above the wire is not shown. One machine cannot hold six sites at this rate with cores to spare.
- A write costs five to seven times the limit, and we have no profile of why.
- Where hosts jitter, dozing costs more bytes than it saves.
- The capped host is near its limit even at the widest gap, with heartbeats, spares and acknowledgements. A mark to all its copies at once queues for 25 to 30 ms.
- A first connection that is late without being silent is noticed only at the dozing second's next heartbeat, up to 30 ms later. No run has that trouble.
