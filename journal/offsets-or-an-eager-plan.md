# A base plus offsets, or an eager plan

## Problem

Up to 400 drags a second each move 40,000 attributes, on every copy, and people at different sites pull at one group from
different ends. Loft stores a rigid group as a base plus offsets. The plainer design stores every value, and recomputes them along a cached plan.

## The other side

`experiments/eager-plan` is that design at its best: a flat tape for each of the last four sources, with constants folded in. It has no
priorities, cycle check or overflow check. `bench/run solvers` gives both the same edits and checks every value. Commit `63fe067`, µs, the
median of three seeds, as Loft / eager. "Contended" is the mean step when three people pull at once and change grip every 20 steps or so.

| 40,000 attributes | drag | far ends by turns | takeover at a random place | contended |
|---|---|---|---|---|
| rigid chain | 0.14 / 62 | 0.12 / 63 | 0.37 / 396 | 0.27 / 171 |
| rigid tree | 0.10 / 66 | 0.12 / 65 | 0.36 / 1,145 | 0.16 / 197 |
| 90% rigid chain | 72 / 160 | 1,795 / 77 | 690 / 473 | 813 / 152 |
| 90% rigid tree | 79 / 79 | 795 / 79 | 472 / 1,246 | 502 / 446 |
| scaled chain | 379 / 286 | 9,468 / 288 | 2,615 / 657 | 3,513 / 365 |
| scaled tree | 328 / 188 | 355 / 159 | 345 / 1,194 | 352 / 414 |
| chain of sums | 172 / 62 | 16,004 / 62 | 5,837 / 473 | 7,847 / 179 |
| tree of sums | 152 / 64 | 16,250 / 69 | 14,946 / 1,366 | 15,031 / 328 |

Offsets do not merely put the work off: a rigid drag and then a read of all 40,000 values takes 56 µs, against 71.

## Choice

Offsets, because most links in a layout are rigid, and there they win by 400 to 3,000 times. At 400 contended drags a second the eager plan would
take 7% of a core on every copy.

We had expected offsets to be no worse elsewhere. That was wrong. In the first run a tree of sums took 39 ms a drag, and the eager plan 0.04 ms,
because Loft followed pointers from body to body. So the loser's idea was taken too: a large group that is not rigid now gets a tape (`solver::tapes`).

The eager plan still wins where nothing is rigid and the source keeps changing, by up to 250 times. Loft must turn its plan round to know which
attribute gives way, where the experiment assumes that the third term never does. It also wins at removing a link from a chain, 0.1 µs against 0.8 to
4.6 ms, since it tracks no groups.
