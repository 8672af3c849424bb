# What stands above the wire

**Problem.** With nine servers and 96 copies on one 32-core machine, ordinary traffic had a p99 of 53 to 60 ms against a target of 50, and a server took 850 ms of processor time a second against 250.
This entry has the floor and the attempts for those, and for every target of thin lines, heals and upgrades.

Runs are single, of `bench/main_job.py --seconds 8 --seed 4 --threads --windows`, unless it says otherwise. We cut the report's windows to half a second, which is what found the first cause.
The changes here were not timed by turns against the build before. Their runs at the default settings had a busy host, with a p99 of 66 to 95. One on a quiet host, with the feed at 140 µs, had 53.1, and no half second over 58.

## The tail was not in the servers

We expected queues in the engine. But most half seconds had a p99 of 51 to 53, and the same four had 57 to 86, whatever the servers' settings. A profile of the copies, by tenths of a second, named them.

- **Three were the first drag after a removal.** Any change in a part made all the claims of its group stale, and the next drag walked every part on its way: 1 to 4 ms. That is nothing for one copy, but 96 do it at once on 16 free cores.
  An end now keeps what its last walk found, for as long as the part and its offers are the same. Those three left the profile.
  We first kept the last claim of any origin, which gained nothing. Probably each drag's claim, which needs no walk, overwrote the one that does.
- **The fourth is the first definition after opening,** which moves a full array of under 2 MiB: 1 to 1.5 ms, once. Spare room would only put it off, so it stays.

## The floor of the rest

| an edit waits for | ms, at most | tried |
|---|--:|---|
| the wire, with the hops in both sites | 42 | |
| two fsyncs | 2 | With the folders in memory, p50 fell from 47.6 to 45.9, and calm half seconds had a p99 of 50 to 51 |
| its batch, and its turn at two logs | 1 + 3 | With no wait for a batch and fsyncs 0.7 ms apart: p50 47.0, calm p99 51, and 100 ms/s more. At 2.5 ms apart: 48.4, 54, and 130 ms/s less |
| a bundle, and handing round | 1.7 + 1 | That is the price of 1.5 Mbit/s. Handing round at once was tried on a busy host, and showed nothing |
| the feed | 1 | A site's own batches now go with the next from another site, and leave those the packets. In virtual time: p99 51.0 to 50.5, and a tenth fewer packets |

So the floor with durable saves is 44, the waits add up to 7.7, and the last of 96 threads must still be woken. Each wait that goes costs packets or fsyncs, so **the two targets pull against each other.**
The one large step left is to overlap the two sites' fsyncs, worth about 2.5 ms. Sealing and `sync` rest on [unsaved batches staying at their site](a-group-of-yards.md), so it was not built.

## A server's processor time

| ms a second | | |
|---|--:|---|
| the engine, in the kernel | 355 | Half is waking the receivers of its packets, which on one machine the sender pays for |
| the engine, otherwise | 290 | Flat: no function of ours has 2% |
| the log | 100 | 38 with the folder in memory |
| the trailing and live layouts, and the history | 80 | The only part that follows the edits |

A round of one fsync, six packets to peers and fourteen to copies costs about 1.2 ms, and there are some 650 a second. 250 ms/s allows 140 rounds: a wait of up to 7 ms at each site, and a p99 near 60. We kept the p99.

| feed, µs for each copy | p50 | calm p99 | a server, ms/s | the copies' cores |
|--:|--:|--:|--:|--:|
| **70** | 47.6 | 51 to 53 | 857 | 7.4 |
| 140, with the changes above | 48.1 | 51 to 54 | 681 | 5.6 |
| 180 | 48.7 | 51 to 54 | 676 | 5.0 |

Each write to a copy also polled its connection's reader and sign-in. It no longer does. We estimate 30 ms/s, and did not time that alone.

**Memory.** At rest a server has 365 MB and the arbiter 490. The rest of a peak is what the import and the copies' snapshots have just freed, which the allocator now keeps for 10 s and not 1.
Just after the import, servers had 385 to 560 MB, and 285 to 430 with `_RJEM_MALLOC_CONF=dirty_decay_ms:1000`. Peaks were 520 to 560 in most runs, about 650 in two, and 527 in one with that setting. The 10 s stay, since large edits gain by them.

## The beat or the paces

| | p50 / p99 | a server, ms/s |
|---|--:|--:|
| 32 cores: with the [beat](one-beat.md); without | 47.6 / 58; 47.6 / 55 | 862; 857 |
| the same at 10,000 edits a second | 53 / 69; 52 / 75 | 975; 975 |
| 12 cores and 30,000 shapes | 56 / 69; 55 / 76 | 412; 535 |
| 30,000 edits a second: the beat alone; with batches and the feed stretched too | 76 / 110; 75 / 101 | 1,004; 993 |

We had meant to delete the beat, and the third row kept it. What went is the two rules that stretched batches and the feed by the rate of edits, which guessed at the strain that the beat measures.

That was wrong for the feed, and its rule is back. The beat measures the sender's strain, and that rule prices the copies' own: a solve and a packet for each send. On one machine the two are the same strain, so those runs could not tell.
A relay's test caught it. Without the rule, an idle relay at 10,000 edits a second may send its copies nearly three times the packets, which may be why [the busiest layout of the yard](a-group-of-yards.md#the-second-run) was slower.
The last row may be their loss, or noise. The least intervals stay, and the feed's budget of packets.

At 10,000 edits a second the copies take 11 cores and the servers 9, and an engine waits 70 to 80 ms a second for one. The miss there is the machine's.

**140 copies that open at once** fill every core for 16 s or more. In a process of their own at idle priority, as if on other machines, others' p99 was 82: 72 to 101 for the 2.5 s in which servers made and sent snapshots, and then 54 to 68. Those copies' own results were not checked.
A lower priority for opening would help only where copies share a machine with their servers, and slow every user's own.

## Lines, heals and upgrades

| target | now | the limit, and what was tried |
|---|---|---|
| 1.5 Mbit/s | QUIC 1.3; **TCP 1.52 to 1.59** | About 830 packets a second hold 0.7 Mbit/s. The model gives each 72 bytes of headers by QUIC, and 109 by TCP. Bundles 7 ms apart would save 0.2 Mbit/s by our sum, and add 0.7 ms to every cluster's p99. A line that needs less [gets less](packing-the-lines.md) |
| 1% loss costs nothing | p99 55, 58 and 62, the last two on a busy host | An earlier 87 did not come again. One stall of 80 ms is a hundredth of such a run, and the slow half seconds were the same as without loss |
| 200 ms at 1 Mbit/s | below | Three paths every 15 ms take 0.9 Mbit/s, so the line is always nearly full |
| a heal is seen in 5 s and settled in 30, for three times the bytes | 1.2 s; 7.4 s; 0.6 times | [Met](one-way-to-fetch.md) |
| meanwhile, as in calm weather | **0.3 to 0.6 s, once** | Not the line. Each copy merges the [patch](patches.md) in one step, since a part would not be whole edits. Merging beside the shown layout would take a second layout's memory, and was not built |
| nobody waits 200 ms for a laptop's 100,000 edits | 110 | Met |
| nor for an import of 50,000 shapes | **320,** with a p99 of 182, in 33 s | 115 layouts merge each load on a dozen spare cores, so a step of 25 ms is 240 for the last. [Smaller loads and a share](a-share-for-bulk.md) took it from 3.4 s. By its share, all its merging is about 190 core-seconds, so 16 s is this machine's floor |
| verdicts in 0.5 s and `sync` in 1.5 after the arbiter dies | 0.44 to 0.51 s; 1.1 to 1.4 s | [At the floor](an-arbiter-in-half-a-second.md) of 0.44 to 0.48. Sites of one server take **0.9 s** |
| no edit over 200 ms in an upgrade | not timed | [Node by node](levels.md) |

On a line that falls to 1 Mbit/s, the tail was the queue that built up until two receipts had both shown 50 ms, and the lost packets of a single path after a failed trial.
By `loft-sim delays calm --copies 18 --seconds 12 --mbit 1`:

| p99, and in the second half | 1% loss | TCP |
|---|--:|--:|
| as it was | 200, 175 | 259, 193 |
| a failed trial goes back by one degree | 197, 141 | 259, 164 |
| **and a queue that rises past the mark counts at once** | 136, 109 | 199, 184 |
| that, with a first step of two degrees | 136, 119 | 204, 184 |
| the third again, after unrelated changes of timing | 136, 115 | 211, 207 |
| **and servers that have waited for a neighbour do not all try at once** | 138, 131 | 198, 121 |
| instead, no trial while the queue is over 10 ms, which a line with jitter might never pass | 135, 87 | 198, 80 |

The price is that a transfer's own queue more often takes paths from live traffic. The new timing also showed that a fresh answer could displace a nearly whole one after a cut. The one that is furthest on now wins.

**At 0.3 Mbit/s** one path needs 0.4, so 8 s of edits could be 3 s late. They are 16 s late, and 24 by TCP. Reports take a third of the line, a site fetches from one other at a time and so leaves one of its two lines idle,
and TCP first sends up to 5 s of what has gone stale. The test now holds it to about that. Fetching from both at once would halve it.
