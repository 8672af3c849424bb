# What settling a drag costs

**Problem.** Beside wide moves, nine servers take as much processor time as 96 copies do, and over half of that is their trailing copies, records and histories. The targets were three times a receiver for settlement, and half the p99 on such mixes.
**Both are missed.** The trailing copy takes 14 to 26% less on them, and the history a quarter to a third less, with the same bytes.

## Where the time went

One server of `selections,pastes,moves`, seed 13, in ms a second: the trailing lane 740, the history 230, and the live layout 90. Each second has a drag of 20 frames of 20,000 writes, and a paste or a deletion.

| the trailing lane | % | floor |
|---|--:|---|
| watching writes: taking them in, and finding those that fell | 30 | only a drag's last frame in each cut |
| reading what each write replaces, for its row | 14 | one wait for memory for each write, which applying it could share |
| applying them | 12 | a receiver's |
| storing edits, notes and rows as `postcard` | 13 | about 100 bytes for each write |
| deflating rows | 9 | fixed, since a volume's name is its hash. It is two fifths of a receiver by itself |
| noting what a step displaced | 7 | once for each cut |

It is mostly waiting for memory. A frame's shapes, wishes and open writes do not fit in a core's cache, and six passes each fetch their part again.

## What was built

`experiments/servers/replay.patch` replays a script's feed to each part. Runs by turns differed by half from one to the next, so the builds shared one core at the same time, three times over. Times are ms for 6 s of traffic, or 8 on seed 13, the only one here that we had profiled.
Settlements, checkpoints, records and the history's files had the same checksums in every run.

| the trailing copy | before | drags, notes and numbers | and fewer look-ups | the history: before | after |
|---|--:|--:|--:|--:|--:|
| `locks,moves,tug`, 42 | 2,205, 2,149, 2,192 | 1,884, 1,796, 1,860 | 1,675, 1,592, 1,654 | 844, 963, 850 | 603, 618, 576 |
| `selections,pastes,moves`, 41 | 3,835, 3,469, 3,595 | 3,631, 3,280, 3,379 | 3,239, 2,908, 2,981 | 1,175, 835, 1,159 | 863, 611, 849 |
| the same, 13 | 3,859, 4,152, 4,574 | 3,600, 3,841, 4,248 | 3,304, 3,505, 3,832 | 1,468, 1,383, 1,923 | 980, 1,015, 1,438 |
| `knots`, 44 | 728, 789, 794 | 736, 797, 800 | 721, 755, 768 | 50, 49, 51 | 51, 50, 51 |
| `ordinary`, 43 | 119, 114, 117 | 121, 115, 122 | 113, 108, 113 | 12, 11, 12 | 11, 11, 12 |

The third column's build also has the solver's changes of the same hour, so not all of its gain need be its own. The record did not change. Before, the trailing copy took 4 to 9 times a receiver on the first three rows, and twice on knots.

- **Drags.** A frame that writes what its writer's last one did replaces all that that left open. So while no other edit meets its shapes or names its writes, only the newest is taken in, at the end of the step.
  A colleague's open write of the same attribute, a shape that has come back or gone, and any edit out of order all take the plain way. The plain way stands for every frame of under 256 ops, such as those of `selections`.
- **Notes** go in a list, which is sorted by runs of one shape as the step ends. They were an ordered map.
- **Numbers** are stored by a loop, where each had a call to copy a few bytes. These three were not timed apart.
- **Fewer look-ups.** The row has just found every shape, so the watch does not look again. A note no longer reads a keep that it does not store, and open writes are checked in the order of their shapes.
- **The history** decoded and encoded each row once more to put it in a segment, and sorted 20,000 writes where 5,000 runs do. Deflating is over a quarter of what is left.

`drags_are_settled_as_their_frames_are_one_by_one` compares 600 seeds with the plain way. We took out 13 of the conditions, one at a time, and 3,000 seeds caught nine. The others guard against a shape's line changing, a name that comes before its frame, and a write that is watched again.
Anything that reads the open writes within a step must end the drags first. The look for winners in a long cut was written at the same time and did not, for a few minutes.

## End to end, and giving way

`bench/main_job.py --seconds 6`, with 96 copies on an idle machine of 32 cores, by turns with `65e5582a`. The last column also has the trailing, live, history and files threads in Linux's idle class. The first round's time ran out before its second row.

| p99, ms | before | after | after, in the idle class |
|---|--:|--:|--:|
| `selections,pastes,moves`, 13 | 660, 550, 529 | 593, 369, 493 | 379, 293, 341 |
| `locks,moves,tug`, 3 | 248, 263 | 220, 253 | 192, 233 |

A server took 1,200 to 1,400 ms a second both before and after, since the machine is full and settlement takes what is left. The copies take 13 cores.

**The idle class gains 8 to 36%, and is not used.** A thread cannot leave it without privileges, and has a 340th of an ordinary one's weight, so a busy neighbour would make a cut of 100 ms take half a minute. The live layout also serves people who wait.
A second thread that takes over when the idle one is late cannot take a cut that is in hand, and the idle one may hold the store's lock. We built neither.
These threads already have a third of an engine's weight, and the history a ninth. With three servers and 36 copies on 12 cores, which is not quite full, the p99 was 191 and 206 as they are, 200 and 211 at the lowest ordinary priority, and 194 and 239 in the idle class.

## A paste's way through servers

Sampled at 10 kHz on every thread, for one paste of 304 KB: receiving it took 2 ms, vetting 7, saving 6, deflating 1.5, and the far site 5. Over half of the first three is the first touch of new pages, which is dear on this virtual machine.
Deflating beside the saving would gain 1.5 ms, and vetting without building the ops would need a second decoder. Neither was built.

## What stands in the way

- Without a gesture, each frame has a row with all 20,000 old writes, and reading, storing and deflating that is more than a receiver's whole work. Only a new stored form would change it.
- Deletions were not changed: [its graves' bytes are fixed too](small-edits-on-cores-of-their-own.md#what-stands-in-the-way).
- One pass could read, note and apply each write while it is in the cache. We put that at a fifth of what is left.
