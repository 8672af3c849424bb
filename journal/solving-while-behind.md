# Solving while behind

**Problem.** At 20,000 edits a second, with three servers to a core, verdicts came up to 7.4 s late. The judge solved after each 64 KiB of edits, even while it was behind, and that was 79% of its time.
Most verdicts need no values. It solves only so that the few which do, such as those about freezes, find little to do. The live layout does the same for its readers, after 4,096 edits.

## Options

The first four rows are single runs of prototypes, on a busy machine.

| | `verdict_ms` p50 / p99 |
|---|--:|
| as it was, twice | 5,022 / 7,832; 5,313 / 7,426 |
| always solving after 2 MB, and the live layout after 32,768 edits | 171 / 735 |
| never solving between cases | 170 / 1,424 |
| dropping drags' writes, which is unsound for freezes | 158 / 223 |

A larger fixed limit makes every reader of a calm server wait for a larger solve, and puts off the solve of a middling import.
**So a lane lets 16 times more pile up only while it is behind,** and an item that is over the limit by itself counts in full. The judge is behind when it is given more than one job at once. The live lane's jobs gather anyway, so it is behind when they pass 128 KiB. The 16 was not tuned.

## Result

`LOFT=PROGRAM bench/main_job.py --loft bench/crowded --seconds 6 --clients 12 rate=20000`, on an idle machine, by turns, with seeds 9621 to 9623. The new build also has [direct writes](what-a-packet-costs.md).

| p99, ms | 0.5.0 | now |
|---|--:|--:|
| `verdict_ms` | 4,329; 6,914; 3,588 | 1,184; 1,282; 415 |
| `visible_ms` | 225; 603; 128 | **254; 740;** 126 |

Seed 8801, against the build just before, gave 6,734 to 749 for verdicts, and **697 to 857** for `visible_ms`.

**The target of 250 is missed.** Every core is full in these runs, and an edit itself takes up to 740 ms, which no verdict can beat. The judge has left the five busiest threads.
`visible_ms` was worse in three runs of four. We guess that settlement, which used to stand still behind the verdicts, now takes its share: the trailing copy rose from under 48 ms/s to between 49 and 60. That was not tested.
The live lane still takes 70 ms/s, down from 77 to 97, and is the next thing to put off. Then come drags' writes in the judge, deferred until a case needs values.
