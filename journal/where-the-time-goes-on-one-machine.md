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
