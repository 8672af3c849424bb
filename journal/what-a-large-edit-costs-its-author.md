# What a large edit costs its author

**Problem.** The author of a paste stood still [three times as long](small-edits-on-cores-of-their-own.md) as a receiver, and was then the last copy for everybody. The aim was a receiver's cost, or 15 ms.
**It is missed.** A paste now takes its author 1.7 times a receiver's time, where it took 2.7. Deletions, relinking and scattered moves gained little or nothing, and a burst turned out not to be its author's doing.

`loft-bench --bin writing` gives a thread's processor time on whole running copies. The machine's load was 80 to 180, and runs differed by a third, so compare each author with its own receiver. Old and new made the same edits, byte for byte, on every seed.
The changes were built together, since a build took up to 18 minutes. What each gains is from profiles, and was not timed by itself.

| ms, author / receiver, seeds 51 to 53 | before | after |
|---|--:|--:|
| paste | 34/13, 44/15, 33/13 | 31/18, 34/19, 21/12 |
| deletion | 19/9, 23/12, 19/8 | 23/12, 24/12, 15/8 |
| relinking | 18/7, 25/9, 17/6 | 22/10, 22/11, 15/6 |
| scattered move | 79/46, 112/59, 77/42 | 101/60, 102/64, 73/46 |
| 1,500 single edits | 9/3, 11/4, 9/3 | 12/4, 9/3, 8/3 |

## Relations had made every edit slow

Each draft [looked at every restated equation](bugs/a-move-through-a-relation-was-lost-untold.md), and nobody had timed that.

| with 10,000 relations, µs | a small set | a small move |
|---|--:|--:|
| every relation | 1,240 | 1,200 |
| a walk from what the edit touches, or every relation if that grows long | 6 | 510 |
| the same, and only relations whose attributes have been overwritten | 6 | 20 |
| a layout with no relations | 6 | 20 |

The walk alone failed on moves, since many pipes lie in groups of thousands. A shape's first value cannot be lost, so the layout now lists the relations that have any other, from an author's first draft on.
Through `loft client`, a move took 62 to 88 µs in 0.6.0, and 185 to 242 with those relations. Before this change it took 50 to 106, and 2,300 to 3,100. Now it takes 40 to 50, and 49 to 73.

**What is left:** an edit in a large group still looks at every overwritten relation, at about 0.1 µs each. The benchmark's relations were never overwritten. Only a solver that reported changes to locked values could spare that.
While assertions are on, every draft also looks at all relations and compares. The eight lookups for readings were below 1% of a draft, and are now four.

Relinking took the plain way in any layout with a relation: 51 ms. It now does so only for a constraint that is locked or stands for one: 16.

## A paste

| share of the author's time | before | after | |
|---|--:|--:|---|
| applying definitions, as a receiver does | 23 | 39 | |
| making shapes | 14 | 17 | |
| reading equations and checking them | 39 | 21 | The first with each template leaves a stencil, and the rest are stripped in one pass with no tokens. Ids in use are looked for afterwards, and only if the layout has namesakes |
| looking along pipes | 9 | 5 | One list of pipes serves both rules |
| the inbox's watch, and awaited verdicts | 7 | 4 | One list for each edit, in place of a tree entry for each part |

The floor is the first two rows. `loft client` also parses requests on the thread that reads them, and no longer reads each equation for renamed ids unless the layout has some. The player no longer decodes its own edit.

**On real processes no gain showed for pastes.** With `bench/main_job.py --up=--servers=1 copies=6,KIND` on 12 cores that builds shared, seeds 4101 to 4103:

| small edits' p99, ms | 0.6.0 | now | target |
|---|--:|--:|--:|
| `paste,shift` | 92, 78, 79 | 76, 84, 89 | 55 |
| `relink` | 59, 56, 61 | 64, 60, 58 | 55 |
| `burst` | 104, 102, 102 | 102, 106, 102 | 60 |
| `scatter` | 322, 245, 195 | 109, 82, 94 | 84 |

The longest stall beside pastes was 46 to 73 ms before and 50 to 57 after, and we did not find out why. Receivers still took them whole in that build. The gain on scattered moves is the solver's.

## Two wrong guesses

**A burst does not cost its author 39 µs an edit,** but 6 alone and about 11 in a real copy: the longest stall was 13 to 24 ms. The last edit is saved after 58 ms because [a node paces each user](floods.md).
That lets 750 edits pass at once and then 15,000 a second, so the other 750 take 50 ms. A burst of 714 had a p99 of 54 ms, in one run. The target needs a `PEAK_BURST` of 100 ms or more. That is a defence against floods, and was not changed without timing what it costs others.

**A scattered move is solved once.** That is half of its author's time. The rest is the inbox's watch (13%), finding the displaced sources (8), naming them (5), and waiting for memory.

## The editor

`gestures pipes`, natively, for 5,000 pipes. No tab was timed.

| ms, three runs | before | after | a receiver, before; after |
|---|--:|--:|--:|
| paste | 158, 127, 126 | 95, 94, 102 | 9; 9 |
| delete | 91, 80, 81 | 59, 74, 78 | 4; 4 |
| undo a paste | 201, 196, 208 | 79, 80, 83 | 15; 4 |
| undo a deletion | 261, 276, 267 | 188, 191, 200 | 17; 15 |
| redo it | 250, 247, 244 | 90, 93, 90 | 27; 7 |

An undo removed each tie by itself, with a keep, before it deleted the shapes. Those among the doomed shapes now go with them. A reversal that defines nothing and has no value to look at is no longer tried out first. Renaming an equation reads it once, not three times.
The rest is flat: the history spells every shape and equation as text, and the clip is JSON. That needs one structured block for both, which was not built.
