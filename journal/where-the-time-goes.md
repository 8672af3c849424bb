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

## The full size, with rounds and paced feeds

Twenty layouts of a million shapes have 5,015 full copies and 20,000 edits a second, for 30 s with TLS, at `02ab00e3`. Each of six sites has 16 machines of six cores in four racks, and 23 hosts of eight cores for copies. The 500 layouts at rest were left out.
The busiest layout has 1,500 copies and half of the edits, with no relays. This is one run. Every layout ended on one digest with nothing lost.

| ms from the edit, typical / slowest 1% | the first copy | half of the hosts | 90% | the last |
|---|--:|--:|--:|--:|
| the busiest: on its author's copy | 1.0 / 119 | | | |
| saved | 32 / 310 | | | |
| on the copies of its own site | 30 / 174 | 63 / 210 | 106 / 316 | 194 / 1,263 |
| on those of the other sites | 77 / 223 | 126 / 270 | 198 / 419 | 661 / 1,654 |
| **on all** | | | | **719 / 1,671** |
| **the limit** | | | | **83 / 132** |
| the next, of 185 copies: on its author's copy | 0.5 / 10 | | | |
| saved | 22 / 94 | | | |
| on the copies of its own site | 18 / 74 | 28 / 102 | | 36 / 131 |
| on those of the other sites | 66 / 121 | 87 / 144 | 111 / 186 | 121 / 206 |
| **on all** | | | | **121 / 207** |
| **the limit** | | | | **74 / 118** |

The 19 smaller layouts had 97 to 140 / 130 to 255. That is 1.1 to 2.2 times the limit at p99, and the busiest is 13 times. None is within 10 ms of it.

| share of the processors' time | programs | kernel, mostly packets | disk | withheld by the host | idle |
|---|--:|--:|--:|--:|--:|
| servers' machines | 22% | 26% | 5% | 21% | 25% |
| hosts of the busiest layout's copies | 32% | 9% | 0% | 21% | 39% |
| hosts of the next one's | 15% | 15% | 0% | 18% | 52% |

A bare round trip in a site took 7 / 58 ms, one between sites 87 / 146, and an fsync 1.9 / 39. So these hosts were twice as slow as the first, and **the two tables do not show a gain or a loss.**

**The last were again on slower machines.** Three hosts of 60 were last for 95% of the busiest layout's edits. They lost 52 to 65% of their time, and had 11 to 18 threads waiting for a core. On a middling host the last copy came 28 ms after the first, and on the worst 440.

The busiest layout then ran alone on the same machines, with 321 / 614 ms and `saved` at 186 for p99. So its neighbours, or the hour, cost it more than half.

**A rack's loss of power under load is still not measured.** It was set by the clock, and fell 5 s after the last edit, while the copies were syncing. That run ended on one digest with nothing lost, and the rack's servers came back with the same.
This is the second time, so the player should set the fault off itself.

## What stands in the way

- **The tail is a copy's work on a starved host.** At 10,000 edits a second a copy of a million shapes takes 0.12 of a core, so 25 need three cores, and the worst hosts get fewer. No server can repeat that work for it. A cheaper copy would help, and we have no profile of one at this size.
- **Below the 90%, servers are busy with packets.** Their machines are a quarter idle, and the kernel and the tunnel take more than Loft's own code. The tunnel's threads wait for three cores, which is in the bare times too.
  Sending the feed more often [made edits later](feeds-that-listen.md#real-processes-and-what-they-showed). A server at 530 edits a second still syncs about 490 times a second, [with rounds too](one-cadence.md), and a machine has nearly four such.
- **These machines cannot show the target.** Their bare paths alone put the limit at 118 ms or more, against 50.
