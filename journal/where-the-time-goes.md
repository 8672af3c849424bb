# Where the time goes

**Questions for separate machines.** One machine cannot hold 1,500 full copies of a million shapes, and its copies wait for each other's cores.

1. The busiest layout of [the group](a-group-of-yards.md) took 700 to 1,900 ms. Is that the servers, the relays, the copies' hosts or the paths? We had guessed that small packets queue on the way to those hosts.
2. Does it stay within 10 ms of those machines' bare round trips, also while a rack loses power?

## The measure

`bench/yard.py report` prints each table. A player keeps the times of its first and last copy for a sample of edits, and every host watches its processors and threads while it times bare handshakes and fsyncs.

**The limit** is drawn from those bare times, 5,000 times over. An edit makes a hop to its server, waits for the quicker of two neighbours' hops and fsyncs, crosses by the quickest of three paths, is saved there alike, and goes to each host by the quicker of two hops.
The last host counts. Nothing computes, and nothing waits for a batch. The bare times are taken under the load, so the limit includes what the load does to the hosts.

## The busiest layout, before any change

This is a third of the full size: one layout of a million shapes, 1,500 full copies and 10,000 edits a second, for 20 s with TLS, at `e278fe5f`. Six sites are 80 ms apart.
Each has three servers of four cores, six machines of two cores for relays, and eight hosts of eight cores for copies. All are virtual machines on shared hosts, whose network is tunnelled through their own cores.
Every run ended on one digest with nothing lost. The work on rounds, feeds and large edits had begun from earlier profiles while this ran.

| ms from the edit, typical / slowest 1% | the first copy | half of the hosts | 90% | the last |
|---|--:|--:|--:|--:|
| on its author's copy | 0.9 / 669 | | | |
| saved | 31 / 1,712 | | | |
| on the copies of its own site | 29 / 1,063 | 48 / 1,079 | | 334 / 5,603 |
| on those of the other sites | 74 / 1,108 | 104 / 1,139 | 321 / 1,332 | 2,112 / 6,312 |
| **on all** | | | | **2,693 / 6,382** |
| **the limit** | | | | **64 / 90** |

| share of the processors' time | programs | kernel, mostly packets | disk | withheld by the host | idle |
|---|--:|--:|--:|--:|--:|
| servers and relays | 13% | 23% | 1% | 14% | 49% |
| hosts of copies | 25% | 9% | 0% | 18% | 49% |

A bare round trip in a site took 3 / 26 ms, one between sites 81 / 107, and an fsync 1.2 / 22.

**The last were last because their machines were slower.** One host was last for 94% of the edits. Its first copy had them at the usual time, and its last 2.5 s later. It lost 51% of its time to its own host, and ten of its threads waited for a core.
The next four lost 33 to 63%. On such a host even its own edits are late, which is the slowest 1% of every row. So the guess was wrong: the packets arrive, and 31 copies cannot keep up on what is left of eight cores.

**Up to the 90%, machines mostly waited,** and for each other. Saving takes 31 ms where its hops and fsync take about 5, on machines that are half idle. A server that waits for a core lengthens [its beat](one-beat.md), up to 16 ms, and a feed is spaced by up to 20. We did not time those two apart.

| other runs on the same machines | saved | far: first; half; 90% | on all |
|---|--:|--:|--:|
| the same again | 35 | 74; 111; 270 | 761 / 1,694 |
| no relays | 32 | 82; 113; 242 | 6,636 / 9,560 |
| 384 copies, so one to a core | 33 | 76; 98; 140 | 2,490 / 11,657 |

The last copy varies tenfold from run to run, with whichever host is starved. With a core for each copy the 90% came in from 321 to 140. But on a host that lost 63%, one copy stood still for 10 s, lost its connections and loaded the layout again. We did not find what stopped it first.
With `swarm` in place of full copies and no relays, ten of the hosts had 78 to 106 / 134 to 173. A server then sent 51,000 TCP segments a second, and its machine was 29% idle.

We wasted two runs: the hosts watched from the planned start, and the copies had opened 30 s later. Those two rows have no shares of time.
