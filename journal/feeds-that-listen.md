# Feeds that listen

The measures are `swarm`, `bench/copies.py` and `loft-sim delays --host-packets`.

## The problem

A node spaces its sends by a guess: 70 µs for each copy, times the rate over 3,500, up to 20 ms. That is too slow for a good path and too quick for a bad one.

| measured on 0.5.0, with a forerunner of `swarm`, on a busy machine | p99, ms | target |
|---|--:|--:|
| 1,500 copies at 10,000 edits a second, six sites, no relays; the wire is 40 | 71 | 50 |
| 25 copies on a host that takes 4,000 packets a second | 188 | 80 |

The simulator has no limit like TCP's window, so there the second case collapses: 75 copies at 500 edits a second, 25 of them on that host, have a p99 of 14.6 s after one second, and 402 disconnections.
The second feed is half of all bytes to copies.

## The draft

**A throttle for each connection.** Some writes end with a `Probe`, which the copy answers as it reads it. An answer that takes longer than the quickest has waited in a queue. Three late ones widen the gap between writes, and prompt ones narrow it.
While one is overdue, the connection gets only what goes with its heartbeats. The guess is deleted, and a packet's price goes from 70 to 25 µs. A copy is probed only if its hello has level 8, so 0.5.0's get the plain budget.

**A second connection that dozes.** While the first is fed steadily, the copy tells the second to send no edits. With each heartbeat that says what it has withheld, and the first must have brought it. If not, or after a silence of two usual gaps, the copy wakes it, and it goes on from the last such word that was made good.
A tab has no timer for that, so its second stays awake.

| `loft-sim delays`, single runs | today | the draft |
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

## What is left

1. Apply the patch, put `X_WARY=3 X_GPW=8` into the constants, and delete `knob`. Only the crates that the simulator uses were ever compiled with it. Sixty seeds passed, with copies set to doze at any pace, before the table's third row.
2. It has no tests of its own, and `delays` as a test has not run with it. Test a wake that comes after what was withheld is gone, a `Synced` on a dozing connection, a tab, and 0.5.0 at either end.
3. Time it with real processes. A busy host's jitter may widen gaps or prevent naps, and the simulator has none. The lower price also raises a server's packets wherever it has over 20 copies or so.
4. A first connection that is late without being silent is noticed only at the dozing second's next heartbeat, up to 30 ms later. No run has that trouble yet.
5. Relays are still planned by 160,000 edits a second for each node, which came from the guess, and servers send copies away above 1,000,000. Both should go by about 250 copies and by bytes.
6. Only 128 connections get [direct writes](what-a-packet-costs.md#direct-writes), and a server of the first case has 166. Whether that is a cliff has not been measured.
