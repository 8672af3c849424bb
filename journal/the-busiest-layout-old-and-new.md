# The busiest layout, old and new on the same machines

**Questions for separate machines.** One machine cannot hold 1,500 full copies of a million shapes, which take 900 GB.

1. Is the busiest layout within twice its limit, and is it quicker than 0.6.0 on the same machines? [Earlier tables](where-the-time-goes.md) were of other hosts each time, so they showed neither a gain nor a loss.
2. Does it lose nothing when a rack loses power during the load? That fault has fallen after the load twice.

The smallest cluster that answers them has that layout alone: six sites 80 ms apart, each with three servers' machines of six cores, and eight hosts of eight cores for copies.

## The runs

`bench/yard.py` ran two clusters side by side on the same 66 machines, with TLS, and loaded them by turns: 0.6.0, and `d0865306`. That has the cheaper scattered moves and the fetching ahead, but no slices, which ordinary traffic does not use.
Its players also had a change to the client's timers, which [was left out](a-starved-copy.md) afterwards. Each run had 1,500 new copies and 10,000 edits a second for 20 s, and began by waking the layout from its rest.
The machines are virtual, on shared hosts whose processors differ by up to a factor of two, and their network is tunnelled through their own cores. **Every run ended on one digest, with nothing lost.** All took 211 core-hours.

| in the order of running | seed | on all copies, ms: typical / slowest 1% | the limit | saved, slowest 1% | all copies' cores |
|---|--:|--:|--:|--:|--:|
| new | 1 | 189 / 429 | 51 / 60 | 95 | 150 |
| 0.6.0 | 1 | 192 / 430 | 56 / 69 | 98 | 162 |
| new, with huge pages | 2 | 143 / 525 | 54 / 65 | 66 | 132 |
| new, for 50 s, with the loss of power | 4 | 166 / 340 | | 72 | 150 |
| 0.6.0 | 2 | 146 / 289 | 54 / 63 | 67 | 164 |
| new | 3 | 122 / 284 | 52 / 61 | 44 | 146 |
| 0.6.0 | 3 | 125 / 232 | 52 / 59 | 53 | 164 |

In the first and third runs the copies opened late, so the hosts watched themselves partly at rest, and those limits are a little low.

**The first answer is no.** The p99 is 4.7 to 7 times its limit, where 0.6.0's is 3.9 to 6.2. A copy takes 9% less processor time, at 10 µs an edit, and **no gain shows in the latency.** Both builds got quicker as the hosts withheld less.
Huge pages took off another eighth of the processor time, and had the worst tail, on a host that lost 45% of its time. They stay off.

## Where the time goes, in the last new run

| ms from the edit, typical / slowest 1% | the first copy | half of the hosts | 90% | the last |
|---|--:|--:|--:|--:|
| on its author's copy | 0.3 / 12 | | | |
| saved | 13 / 44 | | | |
| on the copies of its own site | 17 / 34 | 29 / 47 | | 42 / 171 |
| on those of the other sites | 59 / 75 | 77 / 93 | 88 / 118 | 121 / 283 |

| share of the processors' time | programs | kernel, mostly packets | disk | withheld by the host | idle |
|---|--:|--:|--:|--:|--:|
| servers' machines | 19% | 23% | 2% | 5% | 50% |
| hosts of copies | 34% | 7% | 0% | 3% | 56% |

**Nine tenths of the hosts are within twice the limit.** The rest is five hosts of 48, which were last for 94% of the edits. Their first copy has an edit at the usual time, and their last 70 to 200 ms later at p99.
They were only 23 to 50% idle, with 4 to 9 threads waiting for a core. Two lost 17 and 27% to their hosts. The other three lost almost nothing, so we take their processors to be slower.
All 31 copies of a host get a feed at the same moment, so they queue for eight cores although those are idle in between. A person's own machine has no such queue.

## A rack loses power during the load

`yard.py cue` ended 12 s into the load. The rack of the layout's arbiter, which is one of its site's three machines, was then cut off in silence, and lost power with all that it had not synced. It started again 20 s later, with 17 s of load to go.

| seconds | 0 to 10 | 10 to 20: the loss | 20 to 30 | 30 to 40: the return | 40 to 50 |
|---|--:|--:|--:|--:|--:|
| on all copies, p99, ms | 301 | 354 | 356 | 334 | 319 |
| the longest save | 269 | 310 | 365 | 343 | 281 |
| the longest verdict | 253 | 1,105 | 377 | 1,763 | 1,183 |

**The second answer is yes.** Of 500,000 edits none was lost or left unsaved, no copy reloaded, and all 1,500 copies ended on one digest, as did all 18 servers. This is one run.

## Seen, and not traced

- Verdicts took longer after the rack's return than at its loss.
- The layout counted 540 overdue edits before any fault, from its import and two runs, and one more after it.
- With no load left, `loft status` still said that the line from one site to another was full.
