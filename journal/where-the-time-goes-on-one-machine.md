# Where the time goes on one machine

**Question.** What should be made faster first, and what did the fixes of level 9 cost? [The table for many machines](where-the-time-goes.md) is separate.

## The measure

`bench/main_job.py --dir /dev/shm --seconds 5 --seed SEED CASE` on an idle virtual machine with 32 AMD EPYC cores: nine servers at three sites 80 ms apart, 250,000 shapes, and 3,000 edits a second.
0.6.0 ran by turns with `65e5582a`, which has the fixes and no work on speed, on seeds 2201, 2202 and 2203. Every run ended on one digest with nothing lost.
During both runs of the second seed, the host withheld 5 to 7% of the processors' time, against 0.05% in the others.

**The limit** is the wire's 42 ms, which is half of the round trip and four local hops. A large edit adds its floor at the author and at the last copy: 2 ms each for a paste, 1 for relinking and 2.5 for a scattered move, by the cache lines that they touch.
With one such edit a second, that floor stays under the slowest 1%, so small edits' limit is 42 in every row. A burst's is 43.

## Before the work on copies

| ms | typical | slowest 1%: 0.6.0 | `65e5582a` | of which until it is on its author's copy; saved | longest stall |
|---|--:|--:|--:|--:|--:|
| `ordinary`, 96 copies | 46 | 59, 54, 51 | 52, 97, 51 | 1.2; 7 | 8 |
| six sites, 530 edits a second | 43 | 49, 49, 48 | 48, 49, 47 | 0.8; 4 | 3 |
| six copies, beside `paste,shift` | 46 | 90, 112, 99 | 112, 134, 103 | 19; 33 | 86 |
| beside `relink` | 46 | 65, 62, 67 | 67, 78, 63 | 5; 14 | 24 |
| beside `burst` | 47 | 104, 102, 102 | 101, 103, 102 | 40; 58 | 48 |
| beside `scatter` | 46 | 217, 191, 179 | 195, 219, 192 | 94; 103 | 148 |
| `selections,pastes,moves`, 96 copies | 73 to 140 | 464, 391, 128 | 347, 149, 125 | 23; 53 | 72 |

The last two columns are of the third seed at `65e5582a`.

| ms of processor time a second | a server: 0.6.0 | `65e5582a` | all copies |
|---|--:|--:|--:|
| `ordinary` | 440, 423, 434 | 493, 557, 435 | 8,200 |
| six sites | 311, 345, 314 | 316, 346, 311 | 4,100 |
| beside `paste,shift` | 525, 527, 593 | 553, 611, 527 | 700 |
| `selections,pastes,moves` | 1,419, 1,520, 1,332 | 1,426, 1,398, 1,338 | 11,800 |

In `ordinary` a server's engine computes for 350 ms a second and waits 105 for a core. Its trailing copy takes 22, its live layout 23, and its log 16, in memory.

- **The typical edit waits for the wire,** and is within a tenth of the limit. Nothing is worth changing there.
- **The last are last because they have more work.** With cores of their own the copies are 88% idle, and the slowest 1% is the wire and about one stall. Until a large edit is on its author's copy is a third to two thirds of what is above the limit.
- **With 96 copies they also wait for each other's cores,** and for servers, which take as much as all copies do beside wide moves.
- **The fixes of level 9 show in no row,** but perhaps beside pastes: the p99 is 3 to 22 ms later in all three pairs, and the stall is 17 to 23 longer. These layouts have no relations, and no server is alone.

## After the work on copies

0.6.0 ran by turns with `505f3add`, in the same way, on seeds 2311, 2312 and 2313. Both had 0.6.0's inputs. That build lacks only the last of the changes for speed, [settlement's fewer look-ups](what-settling-a-drag-costs.md#what-was-built).
Every run ended on one digest with nothing lost. The host withheld 0.04, 0.5 and 0.2% of the processors' time from 0.6.0's runs, and 0.3, 0.3 and 0.04% from the new build's.

| ms | typical | slowest 1%: 0.6.0 | `505f3add` | of which until it is on its author's copy; saved | longest stall: 0.6.0 | `505f3add` |
|---|--:|--:|--:|--:|--:|--:|
| `ordinary`, 96 copies | 46 to 47 | 53, 53, 53 | 54, 52, 56 | 1.3; 7 | 28, 23, 15 | 11, 12, 11 |
| six sites, 530 edits a second | 44 | 49, 48, 48 | 50, 48, 49 | 1.0; 5 | 4, 3, 4 | 5, 5, 4 |
| six copies, beside `paste,shift` | 46 | 96, 90, 97 | **74, 78, 72** | 4; 15 | 72, 65, 71 | 52, 40, 37 |
| beside `relink` | 46 | 64, 61, 65 | 62, 58, 59 | 4; 10 | 31, 26, 30 | 28, 23, 26 |
| beside `burst` | 47 | 102, 102, 102 | 103, 102, 103 | 35; 59 | 50, 42, 55 | 49, 30, 43 |
| beside `scatter` | 46 | 196, 230, 205 | **102, 102, 94** | 20; 28 | 136, 169, 128 | 65, 63, 57 |
| `selections,pastes,moves`, 96 copies | 67 to 91 | 307, 319, 215 | 257, 359, 199 | 24; 67 | 240, 215, 105 | 124, 144, 111 |
| `locks,moves,tug`, 96 copies | 53 to 99 | 233, 97, 92 | 184, 102, 79 | 9; 22 | 154, 36, 33 | 129, 36, 26 |

The typical edit is the new build's, and the column "of which" is its third seed's. These p99s are of all edits. [The manual](../docs/performance.md#small-edits-beside-large-ones) has small and large ones apart.

| ms of processor time a second | a server: 0.6.0 | `505f3add` | all copies: 0.6.0 | `505f3add` |
|---|--:|--:|--:|--:|
| `ordinary` | 457, 515, 528 | 525, 490, 469 | 8,400, 8,900, 8,800 | 9,200, 8,000, 8,100 |
| six sites | 307, 325, 326 | 339, 333, 327 | 4,200, 4,300, 4,400 | 4,600, 4,500, 4,200 |
| beside `paste,shift` | 605, 543, 553 | 541, 527, 518 | 700, 600, 700 | 700, 700, 700 |
| `selections,pastes,moves` | 1,582, 1,504, 1,344 | 1,517, 1,479, 1,391 | 10,800, 10,500, 12,100 | 11,600, 11,200, 11,600 |
| `locks,moves,tug` | 1,296, 903, 1,028 | 1,231, 1,020, 1,044 | 12,500, 10,800, 11,400 | 11,900, 10,900, 11,000 |

- **Two p99s gained.** It is halved beside scattered moves, and a fifth lower beside pastes.
- **Relinking** is 2 to 6 ms quicker in each pair, but the ranges overlap, so we claim no gain. Bursts, ordinary traffic and both mixes show none, and the second seed of each mix is worse.
- **Worse in all three pairs:** at six sites a server takes 1 to 10% more, and the p99 is 0.3 to 1.5 ms later. In `ordinary` the largest server's peak is 600 to 602 MB, where it was 576 to 581. We traced neither.

## What stands in the way

Two targets are met. The causes were measured in the linked entries, mostly on a loaded machine, and were not profiled again in these runs.

| target | now | | the cause, and what was tried |
|---|--:|---|---|
| small edits' p99 beside `paste,shift`: 55 ms | 74, 78, 71 | missed | The longest stall is still 37 to 52 ms. Receivers take a paste [in slices](a-paste-in-slices.md), but its author does not, and takes [1.7 times a receiver's time](what-a-large-edit-costs-its-author.md#a-paste). Decoding and deletions are one step each |
| beside `relink`: 55 | 62, 58, 59 | missed | The longest stall is 23 to 28 ms. It takes its author [15 to 22](what-a-large-edit-costs-its-author.md), and a receiver's profile is flat: [four changes](scattered-moves-by-their-ways.md#relinking) took a fifth off that |
| beside `burst`: 60 | 103, 102, 103 | missed | Saving takes 58 to 59 ms at p99, since a node lets 750 of a user's edits pass at once and paces the rest. [A burst of 714 had 54](what-a-large-edit-costs-its-author.md#two-wrong-guesses). That defence against floods was not changed |
| beside `scatter`: 84 | 101, 102, 93 | missed | The longest stall is 57 to 65 ms. In a trace the author stood still for 45 to 85, of which the solve was a sixth, and [receivers for 13 to 21](scattered-moves-by-their-ways.md#what-was-built). The shapes show, so slices have nothing to conceal |
| those large edits, to the last copy: at most a quarter later | the longest: 140 to 159; 86 to 92; 108; 162 to 168 | **met** | 0.6.0 took 175 to 188; 94 to 99; 105 to 109; 322 to 394. [The work is sliced](a-paste-in-slices.md), and the sending is not |
| mixes and every habit on 96 copies: half, and none over 200 | 257, 359, 199; 184, 102, 79 | missed | Copies take 11 to 12 cores and servers 9 to 14, and each large edit reaches all copies at once. [Cheaper settlement](what-settling-a-drag-costs.md#end-to-end-and-giving-way) freed none. The idle class gained 8 to 36%, but can starve settlement. Knots, captions and the other habits were not timed again |
| a copy of a million shapes at 10,000 edits a second: 5 µs an edit | 6.7, 6.6; with its own core 8.6, 9.0 | missed | It waits for memory, at about twenty places for each step of a drag. [Prefetching gained 12%](a-starved-copy.md#what-stands-in-the-way), and a cheaper copy is woken more often |
| the last of 25 such copies on two cores, after the first: 40 ms | 39.6, 44.0 | missed, in one run of two | They queue for the cores. 0.6.0 had 47, 83 and 129. [Huge pages and new timers](a-starved-copy.md#result) did no better |
| ordinary traffic's p99: 51 ms | 54.3, 51.9, 55.8 | missed | Saving takes 7 to 8 ms at p99, and an engine waits 55 to 105 ms a second for a core. [Rounds](one-cadence.md) cost about 1 ms, and were kept. [Cheaper copies](a-starved-copy.md#result) do not show here |
| a server of six sites at 530 edits a second: 290 ms a second | 339, 333, 327 | missed | Nearly each edit has a round of its own, and half of the engine's time is the kernel's. Of [six changes](a-server-at-a-light-load.md#what-was-tried) only fewer rounds showed: 15% less for 3.6 ms on every edit |
| the busiest layout: twice its limit | 4.7 to 7 times | missed | [Five hosts of 48](the-busiest-layout-old-and-new.md#where-the-time-goes-in-the-last-new-run), where 31 copies queue for eight cores. Copies that take 9% less, and huge pages, did not shorten the tail |
| it loses nothing when a rack loses power during the load | none of 500,000 edits | **met** | In [one run](the-busiest-layout-old-and-new.md#a-rack-loses-power-during-the-load) |
