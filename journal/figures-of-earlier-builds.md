# Figures of earlier builds

The manual gives only figures of the present version. These were once in it, each with its method, and are kept to compare against. Most are of 0.1.0 or 0.2.0, or were taken on a loaded machine.

## Performance: method

Three sites of three four-core servers, with TLS, 1,500-byte packets and round trips of 80 ms between sites. 400 full copies share 12 machines of
8 cores. All are virtual machines on shared AMD EPYC hosts, whose network is tunnelled through their own cores. Their speed varies up to twofold.

```sh
loft generate layout > ship.jsonl && loft import --cluster cluster.json ship.jsonl
loft generate script --script-seed 801 --seconds 30 --laptops 0 --joiners 0 > script.jsonl
loft load --cluster cluster.json --script script.jsonl --part K/12 --result K.result
loft report *.result
```

The layout has 250,000 shapes and 700,000 constraints. The script makes 3,000 edits a second, and 100 of them ripple through 40,000 attributes.
`45f3fd3` and release 0.1.0 ran by turns on the same machines and scripts. Every run ended with nothing unsaved or lost, one digest, and no violated constraint.

On a quiet network the floor is 45 ms: the wire, three hops inside sites, and an fsync. These machines do not reach it. Beside the load, a bare UDP echo between two servers
of a site took 2 to 3.6 ms at the median and 3 to 21 ms at p99, and an edit makes the equivalent of two such round trips.

## Performance: peak load

Three runs of 30 s each.

| ms | p50 | p99 | 0.1.0, p99 | target, p99 |
|---|--:|--:|--:|--:|
| `visible_ms` | 58, 63, 58 | 70, 86, 68 | 76, 76, 87 | 50 |
| `local_ms` | 0.3 | 2.2, 3.1, 2.1 | 2.4, 1.9, 2.7 | 1 |
| `saved_ms` | 9, 12, 9 | 22, 29, 20 | 18, 21, 25 | 10 |
| `verdict_ms` | 98, 103, 99 | 118, 126, 113 | 283, 286, 292 | 120 |

Only verdicts meet their target, in two runs of three. In calm weather `visible_ms` is no different from 0.1.0's, within these machines' noise. The limit is the price of a
packet here: a server sends 9,000 to 10,000 a second, and its tunnel and its own process take half to three quarters of a core each.
A server sends 6 to 7 MB/s, against 4 for 0.1.0, since copies have two feeds. A copy takes 127 MB and 0.06 of a core, against 0.05.

One run of five minutes, with two checkpoints inside, gave a p99 of **102 ms** and a p99.9 of 128. Its 10 s windows had a p99 of 69 to 84 ms from the second to the twentieth,
and 103 to 126 in the first and the last ten. A server ended at 360 MB, and the arbiter at 490.

The figures on separate machines are those of 0.2.0. Later releases show another site's edit only once their own site has it on disk, which adds an `fsync`.

## Performance: on one machine

`bench/main_job.py --seconds 10 --timeout 70 --seed 4 ordinary selections,pastes`, on an idle 32-core EPYC virtual machine: nine servers 80 ms apart, 96 copies, and the full layout with its habits.
The wire takes 42 ms. 0.4.0 is `313deb4a`. It ran three times by turns with `330e48ef`, which has no packed lines, activity or freezes, and whose second run had a busy host.
The older releases ran at another time, with seeds 1 to 3. Every run ended with one digest and nothing lost.

| | 0.4.0 | `330e48ef` | 0.3.0 | 0.1.0 | target |
|---|--:|--:|--:|--:|--:|
| **`ordinary`:** `visible_ms`, p99 | 56, 60, 53 | 54, 62, 53 | 60, 60, 56 | 57, 57, 56 | 50 |
| p50 | 48, 48, 47 | 46, 51, 46 | 48, 48, 47 | 46 | |
| `saved_ms`, p99 | 5.9 to 7.4 | 6.9 to 12 | 9.7 to 12 | 10 to 11 | |
| a server's processor time, ms a second | 830 to 870 | 850 to 930 | 1,410 to 1,460 | 1,010 to 1,100 | 250 |
| the largest one's peak memory, MB | **540 to 670** | 500 to 510 | 470 to 500 | 340 | |
| the copies' cores | 8.7 to 9.6 | 8.8 to 9.4 | 7.9 to 8.9 | 4.3 to 5.1 | |
| **`selections,pastes`:** `visible_ms`, p99 | 124, 105, 118 | 298, 181, 111 | | | 50 |
| a server's processor time, ms a second | 1,260 to 1,270 | 1,380 to 1,470 | | | |
| the copies' cores | 10.7 to 11.0 | 12.1 to 12.9 | | | |

In both cases the two builds' ranges of p99 overlap.

Other seeds and habits were measured only on builds of 0.4.0 without packed lines, and the host was busy during seed 1. A dash is a run that had not opened, played and synced in 35 s, so its result was not checked.
In rows with †, 0.4.0 ran later and not by turns, on a busy host, and had 70 s. Every other run ended right.

| `visible_ms`, p99, for seeds 1 to 3 | 0.4.0 | 0.3.0 | 0.1.0 | target |
|---|--:|--:|--:|--:|
| `rate=10000` | 94, 64, 61 | | | 55 |
| `selections,pastes` † | 264, 298, 116 | -, -, - | 192, 251, 95 | 50 |
| `locks,moves,tug` † | 178, not run, 1,653 | -, 12,485, - | | 50 |
| `knots` † | 592, 528, not run | | | 50 |
| `captions,rollup,updates`, seed 1 twice | 83, 79 | | | 50 |
| `real,updates`: a million shapes and 48 copies, once | 150 | | | 50 |

**Every target is missed, and 0.1.0 is quicker than those builds on selections and pastes.** The 96 copies share about 11 spare cores, so a large edit delays the last of them by nine times what it takes one, and
small edits wait behind it. Each release is played by its own `loft load`, and part of the gain on ordinary traffic is the player's.

Bulk beside the same load, in single runs. The target for anybody else's longest wait is 200 ms.

| others' `visible_ms` | p99 | longest | the bulk takes |
|---|--:|--:|--:|
| a laptop returns with 100,000 edits (`bench/main_job.py --seconds 20 backlog=100000`) | 79 | 110 | 17 s |
| 50,000 real shapes are imported into 250,000 (`bench/real_ship.py block`) | 182 | **320** | 33 s |

`cargo run --release -p loft-bench --bin mixes`, once, gives one copy's share. The targets are 30 ms a second, and 16 ms for the longest step.

| ms | an editing copy, each second | the trailing copy | longest for a receiver | for an author |
|---|--:|--:|--:|--:|
| ordinary | 9 | 14 | 0.4 | 0.1 |
| captions, locks, rollup, tug or selections | 10 to 29 | 24 to 92 | 0.2 to 1.3 | 0.4 to 2.2 |
| updates; pastes | 15; 20 | 40; 87 | 8; 12 | **19; 33** |
| moves | **81** | 269 | 4 | 13 |
| knots | **100** | 118 | 16 | **57** |
| the costliest of 24 random mixes | **287** | 381 | **27** | **80** |

## Performance: under faults

One run of 20 to 25 s each. The targets are a p99 of 55 or 60 ms, and 100 ms for the slowest edit when servers fail.

| `visible_ms` | p50 | p99 | slowest | 0.1.0: p50 | p99 | slowest |
|---|--:|--:|--:|--:|--:|--:|
| a server at each site loses power, and returns | 57 | 71 | 98 | 60 | 158 | 262 |
| a server at each site hangs for 5 s | 59 | 71 | 89 | 66 | 188 | 332 |
| every second, some server stands still for 250 ms | 60 | 72 | 90 | 63 | 309 | 345 |
| a server at each site sends everything 40 ms late | 67 | 87 | 113 | 135 | 212 | 268 |
| 1% loss between sites | 59 | 71 | 89 | 83 | 157 | 225 |
| 1% loss of what copies send | 58 | 69 | 97 | 62 | 97 | 419 |
| 140 copies join at once, and 60 laptops return at once | 60 | **672** | 899 | 60 | 348 | 577 |

The slowest edit meets its target when servers fail. Every p99 misses, mostly by what the calm runs do. With slow servers, all copies are fed by the other two of their site.
When the arbiter fails, verdicts pause for about 0.5 s in simulation.

**Joins are slower than in 0.1.0.** Twelve copies load at once on each machine's eight cores, beside the copies that are being timed, and snapshots fill the links: the echo's p99 rose to 27 to 49 ms.

## Performance: lines between sites

`bench/lines.py 1000 1/1` gives each line a speed and a loss, and counts its bytes with headers. The lines are a model, which leaves out the windows of TCP and QUIC.
These runs are of `5267b063` on an idle 32-core machine: the full layout, 96 copies, 3,000 edits a second for 8 s, and sites 80 ms apart. **Unpacked** is `4f8744e3`, by turns. Every run ended right.

| | Mbit/s each way: mean; busiest line | `visible_ms` p99 | unpacked: Mbit/s | p99 |
|---|--:|--:|--:|--:|
| TCP, three runs | **1.52 to 1.59; 1.67** | 52.7, 52.9, 52.5 | 6.2 to 7.1 | 67, 52.5, 52.8 |
| QUIC with 1% loss, once | 1.29; 1.42 | **87** | 6.5 | 52 |
| the same at 1 Mbit/s, for each 10 s of 30 | 0.81; 0.89 | **268, 216,** 176 | | |
| six sites, QUIC, 10,000 edits a second, 50,000 shapes and 48 copies, once | **2.6; 2.8** | 77 | | |

The targets are 1.5 Mbit/s, and a p99 of 200 ms at 1 Mbit/s. TCP misses the first by its larger headers. With six sites each sends 1.7 times the edits, and a batch depends on twice the streams.
At 1 Mbit/s the tail is the queue that builds before servers give way, and each time that they try for more, which they do ever less often. The 87 ms has no known cause, and does not show in virtual time.

In virtual time, by `loft-sim delays calm --copies 18 --mbit MBIT`, where the line becomes thin under full load:

| line | p99, ms | in the second half |
|---|--:|--:|
| unlimited, with or without 1% loss (96 copies) | 51 | 51 |
| the same for six sites 20 to 300 ms apart, without loss; the longest wire takes 150 | 160 | 160 |
| 1 Mbit/s for 12 s: with 1% loss; by TCP | 168; 247 | 115; 164 |
| 0.6 Mbit/s for 20 s | 1,400 | 147 |
| 0.3 Mbit/s for 8 s, which is less than one path needs | 18,000 | |

In the last row the overload costs some links for a few seconds, and by TCP for longer. All edits then arrive as the line has room.

## Performance: hard layouts

With three knots beside the ship (`--knots 3`: a vine of scaled links, clusters of slopes, and layers of rigid links), 15 s gave a `visible_ms` p50 of 572 ms and
a p99 of **4.1 s**, against a target of 50 ms and 15.8 s for 0.1.0. `local_ms` had a p99 of 147 ms. The copies kept 68 of their 96 cores busy in the first 10 s, and took 250 MB each. Slopes are the costliest kind of ripple.

## Performance: an hour, with a site cut off for 30 minutes

This section and the next were measured before release 0.1.0, with large packets, and have not been measured since.

One run at `c334e5e`: 400 copies and 10.8 million edits. One laptop is away throughout, and the cut heals a minute before the end. The cut-off site went on
saving, and refused new definitions past 10,000 pending. Memory is resident memory, and includes what the layout itself grew.

| | measured | target |
|---|---|---|
| every copy agrees, after the heal | **7.1 s** | 5 s |
| settlement has caught up | 28 s | 30 s |
| the slowest save meanwhile | 3.4 s | |
| copies' memory, from minute 5 | 6% more before the heal, and 8% after | 10% |
| servers' memory, from minute 5 | 3 to 6% more before the heal. After it, 7 to 9%, and **14%** on the arbiter until edits stopped | 10% |
| disk | 544 MB at most | 4 GiB budget |

Two servers' logs show the heal's patch merged after 1.7 and 2.7 s. The rest of the 7.1 s is the copies, which each take up to 1 s for it, four to a core.
A checkpoint adds about 100 MB to a server for a second or two, every few minutes, and the heal added up to 140 MB. The copies' peaks add up to 14% over minute 5.

## Performance: scaling out

At `5cc482d`. The copies are on 63 machines of 8 cores, behind 48 relays of two cores: 120 machines with the servers. The target for p99 is 100 ms.

| copies | edits a second | `visible_ms` p50 | p99 | |
|--:|--:|--:|--:|---|
| 400 | 3,000 | 61 | 83 | |
| 1,600 | 3,000 | 66 | 85 | |
| 4,000 | 3,000 | 75 | 100 | 125 of the copies' 504 cores are busy |
| 4,000 | 3,000 | 76 | 111 | five relays and a server at each site are killed. 132 in those 10 s, and at most 207; the target is 150 |
| 4,000 | 3,000 | 83 | **118** | each server loses 0.1% of its packets, and is held to 100 Mbit/s |
| 4,000 | 10,000 | 107 | **209** | 345 cores are busy |
| 1,000 | 30,000 | 94 | **131** | 250 cores are busy |
| 4,000 | 30,000 | 8,400 | **13,400** | the copies' cores are full, and they fall behind |

![Latency against the edit rate, and latency, processor use and bandwidth against the number of copies](../bench/figures/performance.png)

`bench/figures/plot.py` draws these from the tables beside it. A server's work follows the edit rate, and not the number of copies. The limit is the copies'
own cores: each solves every edit, which takes 0.03 of a core at 3,000 edits a second and 0.25 at 30,000. So 4,000 copies at that rate need well over 1,000 cores.

On 300 machines, at `6dc5e83`, the copies had 243 machines of one core each. **Every row misses:**

| copies | edits a second | copies to a core | `visible_ms` p50 | p99 |
|--:|--:|--:|--:|--:|
| 972 | 3,000 | 4 | 65 | 103 |
| 4,000 | 3,000 | 16 | 105 | 368 |
| 972 | 30,000 | 4 | 217 | 389 |

Without relays, with 400 copies at 3,000 edits a second:

| | machines | `visible_ms` p50 | p99 | |
|---|--:|--:|--:|---|
| 8 sites of three servers | 40 | 57, 58 | 76, 77 | two runs. A server sends 4 MB/s |

## Performance: a group of yards

One run of `bench/yard.py` at `d41ac073`, for 180 s. Six sites are 80 ms apart, and each has 30 machines of four cores, with TLS and large packets. They hold 20 layouts of a million shapes,
and 500 of 250,000 at rest. 174 more hosts run 5,015 full copies, which make 20,000 edits a second. After 140 s, 18 machines that were drawn at random lost power.
**Every layout in work ended on one digest, with nothing lost. Every latency misses its target,** which is 50 ms, and 200 for the slowest edit after the loss.

| `visible_ms` | p50 | p99 of each 10 s, before the loss | after it | slowest |
|---|--:|--:|--:|--:|
| the busiest layout: 1,500 copies, 10,000 edits a second | 148 | 220 to 545, and 5,600 in the first | 238 to 301 | 5,700 |
| 15 layouts of 185 copies and 527 a second | 57 to 70 | 62 to 144 | 67 to 187 | 119 to 252 |
| 4 more such, which lost most of a site's servers | 60 to 65 | 69 to 109 | 143 to 2,500 | 1,800 to 2,600 |

Every layout was whole 347 s after the loss, against a target of 600. In those four, `sync` waited about four minutes. Three resting layouts then opened in 1.3 s each.

| miss | bottleneck |
|---|---|
| every row | A bare round trip inside a site took 2.2 ms at the median and 16 at p99, and an edit makes two, or three through relays. So these machines cannot reach 50 ms: a lone layout at 50 edits a second has a p99 of 62. |
| the small layouts | Packets and fsyncs. Such a server takes nearly a core with the kernel's share, and two or three share a machine whose host withheld up to 48% of its time. |
| the busiest | Its slowest host of copies. Each has 25 on eight cores, at 0.11 of a core each. On the worst of 60, edits took 113 ms to reach that host's own copies, and on all others 21 to 34. |
| its first 10 s | The load starts at once, and relays are added only as it is seen. |
| verdicts, with a p99 of 0.4 to 1.4 s | Probably levelling, which kept moving about 40 servers a minute. A move can hold verdicts for 0.9 s. |

### Throughput against machines

Machines of two cores at three sites, with a full-size layout and 12 copies for every nine. One run of 10 s each. The range is over layouts.

| machines | edits a second | p50 | p99 | at twice that rate: p50 | p99 |
|--:|--:|--:|--:|--:|--:|
| 9 | 20,000 | 67 | 169 | 147 | 232 |
| 18 | 40,000 | 67 to 80 | 183 to 195 | 158 † | 232 |
| 36 | 80,000 | 70 to 86 | 130 to 223 | 131 to 167 † | 231 to 692 |
| 72 | 160,000 | 69 to 76 † | 86 to 239 | 106 to 195 † | 188 to 488 |

Throughput doubles with the machines, up to 320,000 edits a second. These are bursts: verdicts fall up to 8 s behind at the lower rate, and 13 s at the higher. One layout has a p99 of 75 ms
at 10,000 a second, with verdicts in 140, and falls behind at 60,000. Each of its servers handles every edit, so more machines do not help one layout.
At † one layout's result was not collected. All others ended on one digest with nothing lost.

## Comparisons: the solver

`bench/run solvers --steps 40`, one run beside `documents`. The second table, the misses and the hard structures are of 0.2.0. A drag moves 40,000 attributes, linked as a chain or a random tree. **Rigid** links are
`b = a + gap`, **scaled** ones are like `7b = 3a + gap`, and **sums** are `b = a + c + gap`. **Mixed** is 90% rigid. Every value is checked
after every edit. The DeltaBlue is our own, in flat arrays, with its plan reused and no overflow checks.

| µs, median | drag: Loft | DeltaBlue | far ends by turns: Loft | DeltaBlue | late takeover: Loft | DeltaBlue |
|---|--:|--:|--:|--:|--:|--:|
| rigid chain | 0.95 | 149 | 57 | 1,506 | 24 | 1,211 |
| rigid tree | 0.74 | 195 | 12 | 3,404 | 17 | 3,377 |
| mixed chain | 27 | 225 | 237 | 1,610 | 94 | 1,284 |
| mixed tree | 26 | 320 | 47 | 3,595 | 77 | 3,566 |
| scaled chain | 163 | 287 | 684 | 1,608 | 332 | 1,317 |
| scaled tree | 202 | 410 | 267 | 3,648 | 433 | 3,605 |
| sums chain | 124 | 162 | 797 | 2,487 | 317 | 1,504 |
| sums tree | 176 | 304 | 231 | 3,747 | 308 | 3,698 |

Loft does not store each value of a rigid group, so it beats the floor for those that do: 26 to 34 µs to add a gap to each leader, or 7 µs for a flat add.
A rigid drag followed by reading all 40,000 values takes 100 µs, and DeltaBlue 200 to 215.

| µs, p50 / p99 | define: Loft | DeltaBlue | remove: Loft | DeltaBlue | refuse a cycle: Loft, p99 |
|---|--:|--:|--:|--:|--:|
| rigid chain | 28 / 83 | 133 / 297 | 32 / 71 | 106 / 242 | 194 |
| rigid tree | 1.3 / 58 | 0.3 / 1.9 | 20 / 48 | 0.3 / 2.2 | 84 |
| mixed chain | 28 / 75 | 142 / 397 | 50 / 152 | 100 / 282 | 34 |
| mixed tree | 1.7 / 68 | 0.3 / 4.1 | 26 / 81 | 0.3 / 4.8 | 114 |
| scaled chain | 86 / 188 | 171 / 421 | 35 / 81 | 111 / 267 | 61 |
| scaled tree | 1.7 / 39 | 0.1 / 4.0 | 26 / 94 | 0.2 / 4.7 | 76 |
| sums chain | 73 / 162 | 182 / 432 | 50 / 110 | 132 / 374 | 105 |
| sums tree | 1.8 / 50 | 0.4 / 5.0 | 44 / 115 | 0.4 / 6.2 | 126 |

The misses:

- **A drag with no rigid link** should take 150 µs and be twice as fast as DeltaBlue. It takes 86 to 158 µs, which is 4 to 8 times the floor, and is 1.0 to 2.7 times as fast.
- **Far ends of a chain with no rigid link** take about 1 ms, since each link is turned round.
- **Links and refusals** should take 20 µs at p99, and take 34 to 194. They cost about the square root of the group's size. In trees DeltaBlue is far quicker, but works out no keep and keeps no groups.

### Hard structures

`cargo run --release -p loft-bench --bin worst -- --seconds 1`, in the same run, plays 336 combinations of knots and traffic. The median edit costs a receiving copy
under 150 µs in 160 of them, and under 1 ms in 240. These are the costs of one step of a drag through 40,000 attributes:

| links | µs, in all forms but layers | in layers |
|---|--:|--:|
| scaled | 136 to 202 | 178 |
| formulas | 136 to 235 | 357 |
| all reading one datum, which is dragged | 121 to 207 | 353 |
| slopes, which divide one moving term by another | 1,300 to 2,250 | **26,600** |

Other costly cases are moving 2,000 shapes of a scaled tree (29 ms), scattered writes in layers of mixed links (26 ms at p99), and the first step of a ripple that was not
prepared at opening (up to 100 ms).

## Comparisons: a cluster

`bench/run servers --seconds 6`, at `87c79d9`: 400 clients and 3,000 edits a second on loopback, with servers and clients sharing the cores.
Loft is one site of three servers that fsync, and every client is a full copy that solves. Hocuspocus 4.8 is one server that saves and solves nothing.
With **shared** copies only 20 of its clients merge, and the rest just note what arrives.

| ms to the last client | p50 | p99 |
|---|---|---|
| 10,000 shapes: Loft | 15 (16) | 27 (41) |
| Hocuspocus, full copies | 434 (691) | 863 (1,933) |
| Hocuspocus, shared copies | 676 (678) | 1,665 (1,818) |
| 250,000 shapes (`--shapes 250000`, one run): Loft | 16 | 567 |
| Hocuspocus, shared copies; 400 full ones do not fit | 1,868 | 4,329 |

Hocuspocus's one thread is saturated, so its figures vary widely; the best p99 that we saw in any run was 372 ms. Loft's full-size figure has over 12 copies
to a core. See performance for separate machines.

## Comparisons: commands and large edits

`bench/run commands`, at `c257ee6`, against one site of three servers. That is before the compact storage, and before
large edits were deflated. Each job grows with the layout. An edit is timed until its author has applied it.

| seconds | 25,000 shapes | 250,000 |
|---|---|---|
| `loft import` | 0.82 (1.1) | 12 (15) |
| `loft export` | 1.3 (1.4) | 3.5 (4.2) |
| open `loft client` | 0.15 (0.17) | 2.0 (2.3) |
| move 8% of the shapes | 0.007 (0.008) | 0.10 (0.14) |
| undo a paste of 8%, in one batch | 0.026 (0.028) | 0.28 (0.32) |
| delete a hub with 16% as many constraints | 0.012 (0.015) | 0.15 (0.16) |
| delete a chain of 16% from its far end | 0.022 (0.026) | 0.22 (0.28) |

These edits are settled on a second copy within 2 s.

`bench/run lateness` times late edits against a history log. experiments/ lists the designs that lost.

## Browser tests: from hand to screen

On Linux, with about 10 GB of memory:

```sh
cargo build --release -p loft && cd web && npm ci
LOFT=../target/release/loft npm run hand
LOFT=../target/release/loft npm run hand -- --short    # no relays, and drags of 6 s; allow 5 minutes
```

It starts 3 sites of 3 servers, 80 ms apart, on the full layout, and plays 3,000 edits a second from three native copies. A Chromium
at one site gets real mouse events, 59 a second, that drag a solid marker for `--seconds` (20). A second Chromium at another site has the
same view, and is filmed. Both draw in software, at 1600 by 1000 pixels. The program that `LOFT` names may be an earlier release.

The marker is dragged by itself and tied to a block of 40,000 attributes, which nobody else then pulls at, in a view 20 m wide
and with the whole hull in view. In two further drags, the node of one tab is killed half way. The full form adds a third, after the
hand's whole site has been down for 15 s. All are made directly, and again behind a relay. `--only` picks some by a pattern, such as `'floor|direct working block'`. Each drag is a JSON line with these stages:

| stage | a move has arrived when |
|---|---|
| `nearCopy`, `farCopy` | a native copy at the hand's site, or at the colleague's, gives its values. Each is asked about once a millisecond |
| `screen` | the colleague's browser has put out a frame whose pixels show it. The time is the one that the compositor gives that frame |
| `ownScreen` | the same for the person who drags, with `--own-screen` |
| `floor` | a bare page, which only waits 40 ms and draws the marker, shows it. It draws on the page's thread, and then in a worker |

Every move counts, in milliseconds from the mouse event until it or a later move has arrived. `perSecond` counts the different places
that were seen, and `longestPause` is the longest time between two. No place comes twice in a drag. The run fails if any frame or copy
shows a place where the hand has not yet been, goes back, or does not end where the hand did, or if the final digests differ.

### Figures from hand to screen

These are from `--short`, in three alternating runs each of release 0.1.0 (`07f9269`) and `45f3fd3` on an otherwise idle machine. That 32-core
AMD EPYC ran the cluster, the load and both browsers (Chromium 156, software rendering), at a load average of 17 to 29. Times are in milliseconds.
A drag has about 350 moves, so its p99 is about its fourth slowest. For `45f3fd3`, each cell has the three runs in order.

| `farCopy` | p50 | p99 | updates a second | longest pause |
|---|---|---|---|---|
| marker, 20 m view | 50, 48, 50 | 102, 60.1, 102 | 56, 59, 57 | 83, 44, 163 |
| block, 20 m view | 50, 49, 50 | 64, 84, 76 | 59, 57, 58 | 30, 60, 39 |
| marker, whole hull | 49, 47, 48 | 98, 64, 81 | 56, 58, 57 | 76, 48, 55 |
| block, whole hull | 51, 51, 50 | 64, 66, 64 | 59, 58, 58 | 32, 65, 46 |
| 0.1.0, all 12 drags | 461 to 468 | 592 to 640 | 4 | 270 to 327 |

| `screen` | p50 | p99 | updates a second | longest pause |
|---|---|---|---|---|
| marker, 20 m view | 86, 89, 88 | 123, 102, 106 | 49, 54, 49 | 67, 50, 100 |
| block, 20 m view | 86, 92, 88 | 111, 125, 126 | 52, 54, 48 | 33, 50, 50 |
| marker, whole hull | 88, 89, 87 | 141, 109, 112 | 47, 54, 51 | 83, 50, 67 |
| block, whole hull | 92, 90, 90 | 187, 141, 115 | 49, 51, 53 | 100, 67, 50 |
| 0.1.0, all 12 drags | 502 to 515 | 631 to 692 | 4 | 283 to 333 |
| `floor` on the page's thread, all 6 runs | 63 to 65 | 78 to 84 | 54 to 57 | 33 to 67 |
| `floor` in a worker, all 6 runs | 62 to 64 | 77 to 82 | 52 to 57 | 33 |

| target | |
|---|---|
| p99 of 60 ms to a native copy at another site | **Missed** in all 12 drags, with 60.1 to 102 ms. |
| p99 of 85 ms to the colleague's screen, with an update in every frame | **Missed** in all 12 drags, with 102 to 187 ms and 47 to 54 updates a second of 59. The floor, which has no load, also misses frames. |
| no pause over 150 ms when a node is killed | **Not measured.** With no node killed, `farCopy` once paused for 163 ms, and `screen` for at most 100. |

Each run was stopped after 165 s, before it had reported the drags that kill a node or compared the final digests. The drags above
passed their own checks of every place shown. Nothing here was measured behind a relay or with a GPU.

## Browser tests: one tab

On Linux, with about 10 GB of memory:

```sh
cargo build --release -p loft && cd web && npm ci
LOFT=../target/release/loft npm run bench -- --minutes 30
```

It starts 3 sites of 3 servers, 80 ms apart, on the full layout, and plays 3,000 edits a second from three native
copies. About 100 of those each move 40,000 attributes. One tab of 1600 by 1000 pixels then works in the layout, and must
end with a native copy's digest. Each figure is a JSON line, with the machine's load average.

| figure | how it is taken |
|---|---|
| `open` | In a new profile, from the request for the page until the layout is drawn and its cover has gone. `waitMs` is until the snapshot has come, and `loadMs` is loading it. |
| `problems` | From then until the tab has read the whole layout for its problem list once. |
| `drag` | Each of the four blocks is dragged by the pointer for `--seconds` (8), in a view 20 m wide and with the whole hull in view. The first frame of the drag counts. |
| `scriptMs` | From the browser's trace: all script, WebAssembly and garbage collection on the page's and the worker's threads, from one frame's start to the next. `wall` is on the clock, and `cpu` leaves out waiting for a processor. |
| `softwareFrameMs` | The time between frames. Chromium draws in software here, so it says little about a machine with a GPU. |
| `longestMainTaskMs` | The longest task on the page's thread during the drag. |
| `memory`, `endurance` | For `--minutes` (0), the tab drags half of the time, untraced. `own` is the renderer's private and shared memory, `resident` adds Chromium's program, and `wasm` is the size of the WebAssembly heap. |

`npm run open -- --cluster FILE` times a running cluster's layout: opening it cold and from a stored copy, the problem list, searches and a download.

`--profiles DIR` keeps each drag's trace, with a profile, for Chromium's performance panel.

`cargo run --release -p loft-bench --bin frames` times the same drags, and a pan, without a browser: the index, the list of symbols and
a crowded view's image, each in CPU time. It fails if its last frame differs from one drawn from nothing.

### Figures

Chromium 156 with software rendering, on a 32-core AMD EPYC that also ran the cluster and the load, and nothing else. Three runs each
at `e3bcb1b` and `fa4db9c`, so 18 openings and 48 drags. Times are on the clock. Every run ended with a native copy's digest.

| | measured | target | |
|---|---|---|---|
| opening | 1.28 to 2.03 s, median 1.69 | 2 s | met in 17 of 18: 0.2 to 0.7 s until the snapshot has come, and 0.9 to 1.2 s to load it |
| script a frame, working zoom | p50 4.1 ms, p99 6.0 to 14.9 ms | p99 8 ms | met in 20 of 24 drags. The others had 8.1, 8.1, 8.2 and 14.9 |
| script a frame, whole hull | p50 4.1 ms, p99 6.0 to 8.3 ms | p99 8 ms | met in 23 of 24 drags |
| time between software-rendered frames | p50 16.7 ms, p99 17 to 33 ms, at most 80 ms | | |
| longest main-thread task | 29 ms in a drag, and none over 50 ms on opening | 50 ms | met |
| the tab's `own` memory when open | 241 to 257 MB | 400 MB | met. About 160 MB of it is the WebAssembly heap |

An opening waits 0.5 to 0.7 s if its server has to make a snapshot, and about 0.3 s if it has one from the last 10 s. A drag's slowest
frame took 7.5 to 40 ms. The first frame finds all that the drag will move, and the solver regroups those shapes a few frames later.

Memory over time is from one 42-minute run at `978861a`, while other work held the machine at a load average of 11 to 102:

| minute | 0 | 3 | 6 | 12 | 18 | 24 | 30 | 35 | 42 | most |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `own`, MB | 277 | 300 | 300 | 301 | 307 | 307 | 308 | 310 | 317 | 318 |

The tab stays under 400 MB, or 450 with Chromium's program. It is **not flat**: the trend is 22 MB an hour. The WebAssembly heap grew by only
about 3 MB, so most of the rise is in the browser's own heaps. No longer run has shown where it ends.

**On a shared machine the time targets are missed.** In that run, at a load average of about 15, opening took 1.5 to 2.2 s, and p99 was 6.2 to 18 ms,
within 8 ms in one drag of eight. One main-thread task in the 42 minutes passed 50 ms, at 63. At a load of 42 to 112, p99 was 8.9 to 23 ms.

The WebAssembly heap never shrinks, and the benchmark leaves out two things that grow it. A whole digest check, which waits for a
quiet feed, adds about 30 MB once. A tab that has to load a new snapshot holds two layouts for a moment, which by
estimate takes it past 400 MB until the page is reloaded.

## Access: floods

A backlog is told from a flood by when it was made, and by whether its sender waits for answers.

| who | what happens |
|---|---|
| A copy that comes back, or starts from a folder, with up to 1,000,000 edits | It sends 64 KiB at a time, and all are saved at the user's rate. They count against no other limit. |
| A copy that makes edits faster than they are saved | Once 50,000 made on its present connection are unsaved, each new one is `refused` at once, with the reason `limit`, and changes nothing. Every edit that was `applied` is saved. |
| Another program that sends on without waiting | It is told the limit, and disconnected. What was not acknowledged can be sent again, and is applied once. |

So a script with more than 50,000 edits should wait for `saved` as it goes, or use batches or an import.

`bench/flood target/debug/loft 5` times 12 copies making 1,000 edits a second at a site of three servers, while one more
client floods it for 7.5 s. These are medians of five runs, on a 32-core EPYC that other work kept at a load of 70 to 240:

| flood | what got through | others' `visible_ms` p50 | p99 |
|---|---|---|---|
| none | | 4.1 | 16.7 |
| edits, as fast as `loft client` sends them | 55,000 saved | 5.7 | 24.4 |
| requests with a token, on 32 connections | 5,700 answered, 3,800 refused | 4.8 | 17.2 |
| requests with a wrong secret, on 32 connections | 4,400 refused | 4.5 | 15.3 |

## Architecture: memory

| what | bytes each | in a real ship, MB |
|---|---|---|
| a further attribute that no constraint or keep has named, with its priority | 3 to 8 | 56 |
| any other attribute, in a **cell**, while it holds the value that it was made with | 8 | 64 |
| a shape, or a further attribute in a cell, with its owner and priority | 24 or 12 | 48 |
| a **node**, for an attribute that some constraint may compute | 28 | 92 |
| a constraint, and each of its terms | 24 and 8 | 148 |
| a body and a group | 32 and 16 | 72 |
| ids, and the indexes by id and by identity | | 82 |
| texts, each once | | 35 |

Further attributes lie by column, in blocks of 64 shapes, as distances from each block's bases. Solving never meets one until a constraint or a
keep names it, when it moves to a cell. In a block with over 40 columns, the rest share one sorted list, at about 13 bytes each.

- A slot takes about 60 bytes and a line 64, with 44 more for each product in a long formula. They last as long as their bodies.
- A part of a large group takes about 500 bytes. Unless it is rigid, a path through it takes 400 more, and 16 for each link.
- An attribute takes 24 bytes more from its first write, or if its value is beyond ±2.1 km.
- The priorities of 128 neighbouring ops of one edit share 24 bytes.
- A large array grows by a quarter before it is moved, since WebAssembly never gives back the hole.
- Handles allow 2²⁹ cells, as many terms, and 2²⁵ shapes or constraints. A snapshot that states more is refused.

## Consensus: checks

**A seeded fuzzer** runs the real code on clusters of 1 to 9 servers, under loss, duplication, delay, one-way and two-way
partitions, pauses, stuck disks, crashes that lose unsynced records, and empty, damaged and older disks. All servers must
deliver one sequence, each leader must have all of it, and the healed cluster must commit again. `cargo test` runs 1,000 seeds of
30 simulated seconds. `LOFT_SEEDS=100000 cargo test -p loft-consensus faults` passes too: 833 simulated hours, 28 million
entries and 758,824 leaders. With "vote on an old disk" planted, 52 of 100 seeds fail.

**Models** in `crates/models` are checked exhaustively with stateright. `cargo test -p loft-models -- --nocapture` takes
under a minute; with `--ignored` it runs the rows marked *, in about 25 minutes.

The rejoin model is Raft cut down to one entry a term. It shares the function that decides step 2 with the product. Where
messages are "held", one at a time may be delayed without limit and repeated. With four or five servers, two may stand.

| servers | terms | restarts | messages | states |
|---|---|---|---|---|
| 3 | 2 | 1 | lost, held | 324,630 |
| 3 | 2 | 2 | lost | 277,414 |
| 3, one a site | 2 | 1 | lost, held | 1,946,132 |
| 4 | 2 | 2 | lost | 1,172,227 |
| 5 | 2 | 1 | requests lost | 263,108 |
| 5 | 1 | 1 | lost, held | 215,413 |
| 5 | 1 | 2 | requests lost | 150,923 |
| 3 * | 3 | 1 | lost, held | 6,559,186 |
| 3 * | 2 | 2 | lost, held | 11,734,838 |
| 5 * | 1 | 3 | requests lost | 5,632,705 |
| 5 * | 2 | 2 | requests lost | 60,286,179 |
| 5 * | 2 | 1 | lost, held | 62,589,325 |

Each of seven mutants gives a counterexample: no round of reports, no incarnations, a candidate that goes on, a leader that
keeps progress, a round that goes on (*), a vote in the highest term heard, and no floor.

The same model checks the two rules of the short path. Each entry then has batches that a server gets at any time, and loses with
its disk. It also requires that a leader has its entries' batches, and that two sites have had those of a committed entry.

| servers | that stand | that count | terms | restarts | messages | states |
|---|---|---|---|---|---|---|
| 3, one a site | 3 | 3 | 2 | 1 | lost | 1,480,601 |
| 3 | 2 | 1 | 4 | 0 | lost | 1,022,656 |
| 3 * | 2 | 1 | 2 | 1 | lost, held | 3,092,944 |
| 3 * | 2 | 1 | 2 | 2 | lost | 2,957,603 |
| 3 * | 2 | 1 | 3 | 1 | lost | 5,791,136 |
| 5 * | 2 | 1 | 2 | 1 | requests lost | 23,753,291 |
| 5, at sites of 2, 2 and 1 * | 1 | 1 | 2 | 1 | requests lost | 8,871,542 |

Three more mutants give counterexamples: an entry that does not wait for its batches, counting an entry of an earlier term, and a
follower that keeps an older incarnation's word (*).

The sealing model uses the product's vectors, seal table and feed items, and restates the few lines with which servers
build dependencies. The arbiter may seal any stream at any time. It checks that an item is taken exactly when its true
dependencies are there, that a copy is welcomed and fed exactly as its true contents require, and that no report overstates.

| servers | batches | rulings | states |
|---|---|---|---|
| 2 | 4 | 2 | 906,674 |
| 3 | 2 | 2 | 227,265 |
| 2 * | 4 | 3 | 8,579,909 |
| 3 * | 3 | 2 | 7,564,259 |

Its three mutants give counterexamples: a seal that is final, a ruling that does not depend on what it seals, and seals
applied ahead of their rulings.

## Changing a cluster: what a change costs

Saving does not wait for a change. Verdicts wait for one election.

| | time taken | slowest save | slowest verdict |
|---|---|---|---|
| **3 sites of 3, 80 ms apart; 2,000 shapes** | | | |
| no change | | 50 ms | 0.3 s |
| replace a server | 3.3 s | 25 ms | 1.3 s |
| add two | 3.3 s | 19 ms | 1.2 s |
| retire two | 2.3 s | 20 ms | 1.3 s |
| add a site of three | 3.4 s | 8 ms | 1.3 s |
| restart all twelve | 12 s | 44 ms | 1.1 s |
| **1 site of 3; 250,000 shapes** | | | |
| no change | | 78 ms | 0.02 s |
| replace a server | 5.4 s | 44 ms | 0.7 s |
| add two | 5.3 s | 47 ms | 0.5 s |
| retire two | 0.8 s | 22 ms | 0.6 s |
| restart all three | 20 s | 107 ms | 0.6 s |

These are from one run each, of a `dev` build under `loft up`, on a 32-core EPYC that other work had overloaded. Six
`loft client`s, or three on the large layout, each made about 110 edits a second, 5 of them definitions.

## Presence: traffic

400 people on 3 sites of 3 servers, all moving their cursors all the time and selecting a shape every 3 s, over the
area of the full-size layout. The figures are the bytes of frames that people receive, without WebSocket and TCP headers.

```sh
cargo run --release -p loft-client --example crowd -- data/cluster.json
```

| views | a person, mean | a person, most | all 400 |
|---|---|---|---|
| 16 m by 10 m, anywhere | 0.15 kB/s | 1.0 kB/s | 0.06 MB/s |
| the same, in teams of ten | 3.1 kB/s | 5.4 kB/s | 1.2 MB/s |
| the whole hull | 7.4 kB/s | 7.6 kB/s | 3.0 MB/s |

Traffic between servers, and to relays, does not follow views: each hears of every person once.

## Relays: figures

Performance has latency, processor use and bandwidth on separate machines. The figures here are single runs
on loopback, without TLS, on a 32-core EPYC virtual machine that other work kept at a load average of 70 to 230. Each copy and relay had
one connection, so the times are rough. Bytes are exact.

Six real copies of a 2,000-shape layout made the edits, under `loft load`. The other copies were `listeners`, which read the feed
and drop it:

```sh
cargo run --release -p loft-client --example listeners -- data/cluster.json 4000
```

One site of three servers at 3,000 edits a second. A server's output no longer follows the copies:

| listeners | relays | a server sends, MB/s | a relay sends, MB/s |
|--:|--:|--:|--:|
| 0 | 0 | 0.2 | |
| 400 | 0 | 13.2 | |
| 400 | 6 | 0.2 | 6.6 |
| 4,000 | 6 | 0.3 | 68 |

At 30,000 edits a second, one relay held to one core sent 52 MB/s to 50 listeners, and 187 MB/s to 200.

With six copies and 300 edits a second at one site, the median time to the last copy was 2.1 ms directly, and 3.6 ms through a relay.
On real machines a relay also adds one round trip inside the site, and up to its interval between sends: 4 ms for 40 copies, and 11 ms for 100.
The simulator measures what faults cost.

When 400 listeners opened the full-size layout at once, their server sent 2,011 MB. Behind four relays it sent 20 MB, one snapshot
for each. All had their snapshots after 1.7 and 2.3 s. A relay then took about 50 MB of memory. An import that passes through it takes more.

## Simulation: planted faults

The `planted` feature adds ten deliberate faults to the server. `scripts/test` requires each to be caught by the check
below, on a seed that passes without it. The `loft` program does not compile with the feature, so never pass
`--all-features` for the whole workspace.

```sh
cargo run --release -p loft-sim --features planted -- --planted AckBeforeFsync run
```

| fault | required check | seeds of 3,000 that fail it | that fail any check |
|---|---|--:|--:|
| `AckBeforeFsync` | `Durability`; `Recovery` | 80; 4 | 175 |
| `SkipDependency` | `Causality`; `Convergence`; `Sync` | 789; 446; 10 | 1,245 |
| `VoteOnOldDisk` | `Verdicts` | 10 | 87 |
| `VoteWithoutBatches` | `Verdicts` | 287 | 287 |
| `DropCorrection` | `Settlement` | 726 | 726 |
| `TrimTooEarly` | `Durability` | 18 | 261 |
| `SkipAudit`, from seed 2,000,000,000 | `Convergence` | 1,000 | 1,001 |
| `SyncInDoubt`, from the same | `Sync` | 271 | 271 |
| `DropRecord`, in 100 seeds | `Inbox` | 22 | 32 |
| `SyncBeforeRecord`, in 100 seeds | `Inbox` | 5 | 5 |

## Activity: cost

A question clones the settled layout, and takes the clone back through the record at low priority. Nothing is worked out until somebody asks. Cloning
takes at most a quarter of the trailing copy's time, however many ask.

The full ship, after three hours of `loft generate script --rate 300`, by `cargo run --release -p loft-activity --example hours`. These are
processor times in one run, on a 32-core EPYC at a load of 70 to 110.

| | |
|---|--:|
| the newest 50 changes | 0.2 s |
| those of one shape, for 40 random ones: the median, and the slowest | 0.5 s; 2.8 s. Six took over 1 s |
| those of one user; of a quiet region | 1 s; 3 s |
| a page of changes from a second ago; from three hours ago | 0.1 s; 3.6 s |
| the record, for each hour. By default it has about 170 MB | 7 MB |

## Api: cost

The API reads the layout that the server keeps anyway, so it holds no copy of its own. Requests take turns on that
layout's thread, which no edit or verdict waits for. A digest, the problem list, or an edit of over 16 KiB is worked out on a clone instead, and
takes a copy's memory meanwhile.

These are medians on the full layout (250,000 shapes), with a release build, one site of three servers on loopback, and
one caller on a kept-alive connection. The machine was a busy 32-core EPYC.

| request | time |
|---|---|
| one value | 0.3 ms |
| a move, drafted and saved | 5 ms |
| a definition, with its verdict | 18 ms, plus a round trip between sites |
| a page of 1,000 shapes; of 1,000 constraints | 14 ms; 56 ms |
| a digest | 0.7 s, of which the clone holds up other requests for 0.15 s |

## Backup: cost

These are single runs, measured as for releases, without the history.

| | 2,000 shapes, 1 release | 250,000 shapes, 3 releases |
|---|---|---|
| the file | 94 kB | 20.6 MB |
| taking it | 0.3 s | 2.3 s; 5.5 s at 3,000 edits a second |
| `loft up --restore`, until nine servers are ready | 0.8 s | 15 s |

## Lost work: cost

`cargo run --release -p loft-bench -- LAYOUT SCRIPT` replays a script to a whole copy twice: once only watching, and once making client 0's edits
while it hears everything a second late. `crates/bench/tests/behind.rs` has smaller forms of the traffic below. It counts solves, evaluations and
allocations, and fails if the second copy's merging takes over 1.2 times the first's.

Milliseconds of processor time for each second of traffic, on a heavily loaded AMD EPYC, over three runs:

| traffic | watching | behind: merging | behind: its own edits |
|---|--:|--:|--:|
| 2,000 moves a second of 25 linked shapes, and 150 links redrawn | 40 to 41 | 41 to 50 | 4 to 5 |
| a chain of 20,000 that is dragged, locked and unlocked | 1.6 to 2.3 | 1.7 to 2.4 | 0.2 to 0.3 |
| 6,000 linked shapes deleted, and pasted, every two seconds | 12 to 14 | 13 to 15 | 0.2 |

## Record: cost

A `sync` on an idle cluster of nine, in milliseconds: the medians of three runs of `loft client`, taken by turns at a load of 120 to 170.

| | after nothing | after a write | the same in 0.3.0, which did not wait for the record |
|---|--:|--:|--:|
| on one machine | 35 to 42 | 44 to 62 | 30 to 35 |
| with `--wan-ms 80` | 109 to 112 | 211 to 231 | 110 to 118 |

`cargo run -p loft-record --example year` writes 1.6 million entries and their dismissals, as 400 people would in 400 days at ten a day. This is one run
on a shared 32-core EPYC at a load of about 110, with the volumes in memory.

| | |
|---|--:|
| writing | 5 µs an entry |
| volumes | 85 MB |
| reading one user's inbox from the start, as a new tab does | 0.3 s |
| reading what is new | 4 µs |

## Releases: cost

The first table is from a release build and `loft up --wan-ms 60` (3 sites of 3, data in memory) on one 32-core EPYC. Other
work kept its load average above 110, so the times are long. The load is `loft generate script --clients 12`: 3,000 edits a
second. Each figure is one run.

| | 2,000 shapes | 250,000 shapes | the same, under load |
|---|---|---|---|
| make a release | 0.5 s | 5.2 s | 9.5 and 10.8 s |
| at each server: processor time, extra memory for a moment | 0.2 s | 4.0 s, 280 MB | |
| its snapshot | 47 kB | 5.0 MB | |
| compare two | 0.2 s | 11 s | |
| export as a layout file; verify that | 0.2 s; 0.03 s | 8.4 s; 0.5 s | |
| verify a DXF file | 0.2 s | 19 s | |
| a random shape's history over HTTP, median and p99 of 200 | | | 71 and 269 ms |
| recording the history | | | 0.6% of a core |

`cargo run --release -p loft-history --example full -- HOURS` feeds one history with drags at 3,000 edits a second, in virtual
time, on the same machine:

| | |
|---|---|
| an edit takes | 11.5 bytes: 119 MiB an hour |
| thinned, that traffic takes | about 11 MiB an hour |
| a random shape's history, with 1 GiB full | 32 to 126 ms, as means of 20 each hour |
| 1 GiB remembers | 70 hours of that, or 750 million edits; the last 2 hours frame by frame |

## Early builds of 0.4.0: on one machine

`bench/main_job.py --seconds 10 --timeout 70 --seed 4 ordinary selections,pastes`, on an idle 32-core EPYC virtual machine: nine servers 80 ms apart, 96 copies, and the full layout with its [habits](../docs/workloads.md#layouts).
The wire takes 42 ms. 0.4.0 is `313deb4a`. It ran three times by turns with `330e48ef`, which has no [packed lines](../docs/replication.md#lines), activity or freezes, and whose second run had a busy host.
The older releases ran at another time, with seeds 1 to 3. Every run ended with one digest and nothing lost.

| | 0.4.0 | `330e48ef` | 0.3.0 | 0.1.0 | target |
|---|--:|--:|--:|--:|--:|
| **`ordinary`:** `visible_ms`, p99 | 56, 60, 53 | 54, 62, 53 | 60, 60, 56 | 57, 57, 56 | 50 |
| p50 | 48, 48, 47 | 46, 51, 46 | 48, 48, 47 | 46 | |
| `saved_ms`, p99 | 5.9 to 7.4 | 6.9 to 12 | 9.7 to 12 | 10 to 11 | |
| a server's processor time, ms a second | 830 to 870 | 850 to 930 | 1,410 to 1,460 | 1,010 to 1,100 | 250 |
| the largest one's peak memory, MB | **540 to 670** | 500 to 510 | 470 to 500 | 340 | |
| the copies' cores | 8.7 to 9.6 | 8.8 to 9.4 | 7.9 to 8.9 | 4.3 to 5.1 | |
| **`selections,pastes`:** `visible_ms`, p99 | 124, 105, 118 | 298, 181, 111 | | | 50 |
| a server's processor time, ms a second | 1,260 to 1,270 | 1,380 to 1,470 | | | |
| the copies' cores | 10.7 to 11.0 | 12.1 to 12.9 | | | |

In both cases the two builds' ranges of p99 overlap.

Other seeds and habits were measured only on builds of 0.4.0 without packed lines, and the host was busy during seed 1. A dash is a run that had not opened, played and synced in 35 s, so its result was not checked.
In rows with †, 0.4.0 ran later and not by turns, on a busy host, and had 70 s. Every other run ended right.

| `visible_ms`, p99, for seeds 1 to 3 | 0.4.0 | 0.3.0 | 0.1.0 | target |
|---|--:|--:|--:|--:|
| `rate=10000` | 94, 64, 61 | | | 55 |
| `selections,pastes` † | 264, 298, 116 | -, -, - | 192, 251, 95 | 50 |
| `locks,moves,tug` † | 178, not run, 1,653 | -, 12,485, - | | 50 |
| `knots` † | 592, 528, not run | | | 50 |
| `captions,rollup,updates`, seed 1 twice | 83, 79 | | | 50 |
| `real,updates`: a million shapes and 48 copies, once | 150 | | | 50 |

**Every target is missed, and 0.1.0 is quicker than those builds on selections and pastes.** The 96 copies share about 11 spare cores, so a large edit delays the last of them by nine times what it takes one, and
small edits wait behind it. Each release is played by its own `loft load`, and part of the gain on ordinary traffic is the player's.

Bulk beside the same load, in single runs. The target for anybody else's longest wait is 200 ms.

| others' `visible_ms` | p99 | longest | the bulk takes |
|---|--:|--:|--:|
| a laptop returns with 100,000 edits (`bench/main_job.py --seconds 20 backlog=100000`) | 79 | 110 | 17 s |
| 50,000 real shapes are imported into 250,000 (`bench/real_ship.py block`) | 182 | **320** | 33 s |

`cargo run --release -p loft-bench --bin mixes`, once, gives one copy's share. The targets are 30 ms a second, and 16 ms for the longest step.

| ms | an editing copy, each second | the trailing copy | longest for a receiver | for an author |
|---|--:|--:|--:|--:|
| ordinary | 9 | 14 | 0.4 | 0.1 |
| captions, locks, rollup, tug or selections | 10 to 29 | 24 to 92 | 0.2 to 1.3 | 0.4 to 2.2 |
| updates; pastes | 15; 20 | 40; 87 | 8; 12 | **19; 33** |
| moves | **81** | 269 | 4 | 13 |
| knots | **100** | 118 | 16 | **57** |
| the costliest of 24 random mixes | **287** | 381 | **27** | **80** |

## Early builds of 0.4.0: lines between sites

`bench/lines.py 1000 1/1` gives each line a speed and a loss, and counts its bytes with headers. The lines are a model, which leaves out the windows of TCP and QUIC.
These runs are of `5267b063` on an idle 32-core machine: the full layout, 96 copies, 3,000 edits a second for 8 s, and sites 80 ms apart. **Unpacked** is `4f8744e3`, by turns. Every run ended right.

| | Mbit/s each way: mean; busiest line | `visible_ms` p99 | unpacked: Mbit/s | p99 |
|---|--:|--:|--:|--:|
| TCP, three runs | **1.52 to 1.59; 1.67** | 52.7, 52.9, 52.5 | 6.2 to 7.1 | 67, 52.5, 52.8 |
| QUIC with 1% loss, once | 1.29; 1.42 | **87** | 6.5 | 52 |
| the same at 1 Mbit/s, for each 10 s of 30 | 0.81; 0.89 | **268, 216,** 176 | | |
| six sites, QUIC, 10,000 edits a second, 50,000 shapes and 48 copies, once | **2.6; 2.8** | 77 | | |

The targets are 1.5 Mbit/s, and a p99 of 200 ms at 1 Mbit/s. TCP misses the first by its larger headers. With six sites each sends 1.7 times the edits, and a batch depends on twice the streams.
At 1 Mbit/s the tail is the queue that builds before servers give way, and each time that they try for more, which they do ever less often. The 87 ms has no known cause, and does not show in virtual time.

In virtual time, by `loft-sim delays calm --copies 18 --mbit MBIT`, where the line becomes thin under full load:

| line | p99, ms | in the second half |
|---|--:|--:|
| unlimited, with or without 1% loss (96 copies) | 51 | 51 |
| the same for six sites 20 to 300 ms apart, without loss; the longest wire takes 150 | 160 | 160 |
| 1 Mbit/s for 12 s: with 1% loss; by TCP | 168; 247 | 115; 164 |
| 0.6 Mbit/s for 20 s | 1,400 | 147 |
| 0.3 Mbit/s for 8 s, which is less than one path needs | 18,000 | |

In the last row the overload costs some links for a few seconds, and by TCP for longer. All edits then arrive as the line has room.

## Early builds of 0.4.0: heals

`bench/heal.py --watch 40` cuts site c off for 150 s, at the full size and 3,000 edits a second from nine copies. Each line has 10 Mbit/s and a round trip of 80 ms.
These are three runs at `47a52f7` on an idle 32-core EPYC, with TLS. All ended right.

| after the heal | | target |
|---|--:|--:|
| every site shows all | 0.9 to 1.2 s | 5 s |
| `sync` ends at every site | 6.6 to 7.4 s | 30 s |
| traffic beyond that of calm weather, for 25 MB of missed edits | 12 to 14 MB | 75 MB |
| the slowest save | **0.32 to 0.58 s** | 0.02 s, as when calm |
| the greatest age of what a and b show of each other | **0.34 to 0.37 s** | 0.07 s, as when calm |

The line does not explain the two misses: a save never crosses it, and a and b merged their patches within 30 ms of each other. They are about as long as a copy [stands still to merge one](../docs/replication.md#gaps-and-fetching).
One run on a machine with three times more work than cores took 7 s to show all, and 50 s to settle.

## Before rounds: on one machine

`bench/main_job.py --seconds 8 --seed SEED CASE`, with 96 copies at 3,000 edits a second.
The wire takes 42 ms. A late build of 0.6.0 ran by turns with 0.5.0 on seeds 9621, 9622 and 9623:

| `ordinary` | 0.6.0 | 0.5.0 |
|---|--:|--:|
| `visible_ms`, p99; the target is 50 | 51.7, 51.9, 52.0 | 56.1, 52.7, 52.0 |
| `verdict_ms`, p99 | 105, 96, 99 | 104, 100, 102 |
| a server's processor time, ms a second | 736, 762, 784 | 802, 808, 791 |
| the largest one's peak memory, MB | 560, 560, 560 | 549, 547, 545 |

Most of that time [goes on packets and fsyncs](what-a-packet-costs.md). `LOFT=PROGRAM bench/main_job.py --loft bench/crowded --seconds 6 --clients 12 rate=20000` holds three servers to each core:

| 20,000 edits a second | 0.6.0 | 0.5.0 |
|---|--:|--:|
| `verdict_ms`, p99; the target is 250 | 1,184, 1,282, 415 | 4,329, 6,914, 3,588 |
| `visible_ms`, p99 | **254, 740,** 126 | 225, 603, 128 |

The other cases were last timed on 0.4.0. That ran by turns with 0.3.0 (`6657915f`) as `59dcf5ba`, and with 0.1.0 (`07f9269`) as `9ad3d50a`. All had the same inputs, and each was played by its own `loft load`.
Each cell has seeds 7301, 7302 and 7303, to which nothing was tuned.

| `visible_ms`, p99; the target is 50 | 0.4.0 | 0.3.0 | 0.4.0 | 0.1.0 |
|---|--:|--:|--:|--:|
| `ordinary` | 54, 52, 51 | 71, 57, 53 | 52, 52, 52 | 56, 56, 56 |
| `selections,pastes` | 71, 149, 142 | -, -, - | **77, 139, 141** | 71, 111, 127 |
| `locks,moves,tug` | 127, 85, 84 | -, 6,443, - | 101, 93, 87 | 6,087, 143, 274 |
| `knots` | 148, 162, 167 | 150, 227, 393 | 109, 198, 112 | 1,158, 9,003, 2,755 |

A dash is a run that had not opened, played and synced in 30 s, so its result was not checked. Its p99 in the first 10 s was 4.8 to 9.3 s. 0.4.0 was allowed 60 s. The host was busy during 0.3.0's first seed.

| `ordinary` | 0.4.0, all six | 0.3.0 | 0.1.0 |
|---|--:|--:|--:|
| `visible_ms`, p50 | 47 to 48 | 46 to 53 | 46 |
| `saved_ms`, p99 | 8.4 to 9.7 | 8.1 to 18 | 9.6 to 10 |
| `local_ms`, p99 | 1.0 to 1.6 | 2.5 to 5.2 | 3.4 to 3.6 |
| `verdict_ms`, p99 | 98 to 102 | 98 to 121 | 256 to 260 |
| a server's processor time, ms a second; the target is 250 | 730 to 780 | 1,180 to 1,460 | 990 to 1,040 |
| the largest one's peak memory, MB | **540 to 570** | 470 | 330 to 340 |
| the copies' cores | **8.0 to 8.5** | 10.2 to 10.6 | 6.5 to 7.0 |
| the whole run, with import and opening, s | **38 to 43** | 29 to 32 | 27 to 29 |

**0.1.0 is still quicker on selections and pastes,** by 6 to 28 ms. Both older releases take less memory, and less time for a whole run.

| 0.4.0 alone, once at `59dcf5ba` | seed | p50 | p99 | target | longest | a server's MB |
|---|--:|--:|--:|--:|--:|--:|
| `rate=10000` | 7301 | 52 | 61 | 55 | 71 | 570 |
| the same at `9ad3d50a`, which spaces the feed out by the rate, as the release does | 7303 | 51 | 58 | 55 | 71 | 570 |
| `captions,rollup,updates` | 7301 | 49 | 76 | 50 | 136 | 700 |
| `--clients 48 real,updates`: a million shapes, beside the two [comparisons](../docs/comparisons.md) | 7302 | 48 | 97 | 50 | 204 | 3,200 |

**Every target is missed.** On ordinary traffic the floor is 44 ms, and the rest is [waits that save packets and fsyncs](what-stands-above-the-wire.md).
The 96 copies share about 17 cores, so a large edit that takes each 1 ms delays the last by 5.6, and [small edits wait behind it](what-large-edits-still-cost.md).

**Other seeds are worse,** since a seed also draws each habit's form. Single runs of 10 s, at `11df865e`, had a p99 of 218 on `selections,pastes` (seed 2), 332 on `locks,moves,tug` (3), and **1,838** on `selections,pastes,moves` (13).
At `b9fa5892`, `knots` had 203 (2), and 396 on a busy host (1).

## 0.4.0: a group of yards

`bench/yard.py`: six sites 80 ms apart, each with 30 machines of four cores, hold 20 layouts of a million shapes. 174 more hosts run 5,015 full copies, which make 20,000 ordinary edits a second, with TLS and large packets.
All are virtual machines on shared hosts, whose speed varies twofold, and whose network is tunnelled through their own cores. **Every layout ended on one digest, with nothing lost. Every p99 misses the target of 50 ms.**

These are single runs of two builds of 0.4.0, on different hosts. The first also had 500 layouts at rest.

| ms | `d41ac073`, 140 s | `3c8b0092`, 120 s |
|---|--:|--:|
| a bare round trip inside a site: p50; p99 | 2.2; 16 | 3.2; 29 |
| 19 layouts of 185 copies and 527 edits a second: `visible_ms` p50 | 57 to 70 | 61 to 92 |
| their p99 in each 10 s | 62 to 144 | 65 to 200, but up to **1,139** in two of them |
| the busiest, with 1,500 copies and 10,000 a second: p50 | 148 | **322** |
| its p99 in the first 10 s; in each later one | **5,600**; 220 to 545 | 696; **713 to 1,868** |
| `verdict_ms` p99, by layout | 400 to 1,400 | 158 to 797 |

An edit makes two such round trips, or three through relays, so these machines cannot reach 50 ms. The last copy is the one on the worst host: in the second run, edits took 190 to 310 ms to reach that host's own copies, and 30 to 45 on a middling one.
**The second run was slower but for its start and its verdicts.** Its hosts were noisier. That build also did not space the feed out above 3,500 edits a second, as the first did.

After those 140 s of the first run, 18 machines lost power. Most layouts' slowest edit took 119 to 252 ms, against a target of 200. Four lost most of a site's servers, and had edits of up to **2.6 s**. All were whole after 347 s, against a target of 600.
In that case a survivor now [saves by proxy](../docs/replication.md#deposits). In the simulator that takes up to 0.7 s, and its copies see the edit after 1.5 s.

### Throughput against machines

Machines of two cores at three sites, with a full-size layout and 12 copies for every nine. One run of 10 s each, of an earlier build of 0.4.0. The range is over layouts. At † one layout's result was not collected.

| machines | edits a second | p50 | p99 | at twice that rate: p99 |
|--:|--:|--:|--:|--:|
| 9 | 20,000 | 67 | 169 | 232 |
| 18 | 40,000 | 67 to 80 | 183 to 195 | 232 † |
| 36 | 80,000 | 70 to 86 | 130 to 223 | 231 to 692 † |
| 72 | 160,000 | 69 to 76 † | 86 to 239 | 188 to 488 † |

These are bursts: in that build verdicts fell up to 8 s behind, or 13 at the higher rate. Each server of a layout handles every edit, so more machines do not help one layout, which falls behind at 60,000 a second.

## 0.6.0 beside 0.5.0: on one machine

On an idle virtual machine with 32 AMD EPYC cores. Every run ended with one digest and nothing lost.
`bench/main_job.py --seconds 8 --seed SEED CASE` runs nine servers at three sites 80 ms apart, and 96 copies of the full layout, at 3,000 edits a second. A case names the layout's [habits](../docs/workloads.md#layouts).
The wire takes 42 ms. 0.6.0 ran by turns with 0.5.0 on seeds 9911, 9912 and 9913:

| `ordinary` | target | 0.6.0 | 0.5.0 |
|---|--:|--:|--:|
| `visible_ms`, p50 | | **47.5, 47.6, 47.1** | 46.6, 46.5, 46.8 |
| p99 | 50 | 52.9, **52.6, 52.2** | 54.8, 51.1, 51.8 |
| `verdict_ms`, p99 | | 101, 104, 101 | 120, 99, 97 |
| a server's processor time, ms a second | 265 | 529, 509, 488 | 752, 728, 745 |
| the largest one's peak memory, MB | | 583, 595, 597 | 562, 572, 657 |

| `--seconds 6 --clients 48 --up=--sites=6 rate=530` | target | 0.6.0 | 0.5.0 |
|---|--:|--:|--:|
| `visible_ms`, p50 | | 44.8, 44.8, 45.2 | 50.0, 49.8, 49.6 |
| p99 | 50 | 50.9, 50.4, 51.8 | 56.3, 56.6, 55.3 |
| a server's processor time, ms a second | 100 | **380, 384, 417** | 293, 264, 271 |

**Every target is missed.** At the peak, [rounds](one-cadence.md) save a third of a server's time, and cost about 1 ms. At six sites under a light load, edits show 5 ms sooner and servers work two fifths more. Most of their time [goes on packets and fsyncs](what-a-packet-costs.md).
Both builds had the inputs of `loft generate --flat`.

Beside large edits, six copies had [these figures](small-edits-on-cores-of-their-own.md) before servers worked in rounds.

## 0.6.0: an old cluster

`aged` gives the cluster a year's past before the import: 3,650 wakings of all nine servers, 365,000 runs of clients, and 5,475 lost writes. The product's servers make that in virtual time. The target is a new cluster's figures, within 10%.

```sh
cargo build --release -p loft -p loft-node --bins --example age
bench/main_job.py --seconds 8 --runs 3 ordinary aged
```

Ageing takes about ten minutes. In two runs by turns, at `7f2da563` with seed 9104, **memory misses the target:**

| | aged | new |
|---|--:|--:|
| `visible_ms`, p99 | 54.3, 51.9 | 51.9, 52.4 |
| a server's processor time, ms a second | 849, 775 | 774, 761 |
| the largest one's peak memory, MB | 766, 709 | 553, 552 |

Later builds have been measured only on [a lone aged server](a-row-for-every-run.md), whose peak is 145 MB over a new one's. That misses too.

## 0.6.0: a group of yards

`bench/yard.py`: six sites 80 ms apart, each with 16 machines of six cores, hold 20 layouts of a million shapes. 138 hosts of eight cores run 5,015 full copies, which make 20,000 ordinary edits a second, with TLS and large packets.
All are virtual machines on shared hosts, which withheld a fifth of their time, and their network is tunnelled through their own cores. A bare round trip in a site took 7 ms at p50, and 58 at p99.

This is one run of 30 s, at `02ab00e3`. **Every layout ended on one digest, with nothing lost. Every p99 misses the target of 50 ms.**

| ms | `visible_ms` p50 | p99 | the bare paths' p99 | `saved_ms` p99 | `verdict_ms` p99 |
|---|--:|--:|--:|--:|--:|
| 19 layouts of 185 copies and 527 edits a second | 97 to 140 | 130 to 255 | 118 | 49 to 109 | 203 to 514 |
| the busiest, with 1,500 copies and 10,000 a second | 719 | **1,671** | 132 | 310 | 483 |
| the busiest, run alone | 321 | 614 | | 186 | 425 |

The last copies are on the hosts that get least processor time. [Where the time goes](where-the-time-goes.md) has each phase, and how the bare paths are counted.
