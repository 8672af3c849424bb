# A seat is one distance

## The problem

A fitting rode at an offset from its pipe's middle, along a world axis: `dx` on a level pipe and `dy` on an upright one, with a second tie to keep it on the centre line and a third form of that for slopes.
So every turn, mirror and slope had to rewrite it, and whatever was made without seeing that rewrite was wrong: a drag wrote a `dx` that nothing read, and an undo brought back a level tie onto a slope. Riding on the middle also slid a valve through a tee whenever the far tank moved.
Single cases had been patched many times. [The faults](bugs/five-faults-of-fittings.md) kept coming in pairs of features, which is the sign of a wrong model.

## What a seat is measured from

| option | outcome |
|---|---|
| a share of the length | needs no root, but every stretch moves every fitting, and flanges that touch part or overlap |
| a distance from the start | fittings never pass each other, but nobody can see which end is the start, and a flange against the far tank is left behind |
| from the nearer end, with a formula for each end | a drag to the other half must replace two constraints, and a colleague's unseen drag is then read from the wrong end |
| **one signed number** | chosen. A negative seat counts from the end, so the end and the distance win or lose together, and changing ends is a plain write |

The formula has no `if`, so it gets its step from `max(0, min(1, -1000 * seat))`. A seat grows towards the pipe's end on both sides of the middle, so a take-back's arithmetic still holds across one change of end.

The old formula stopped a fitting at its pipe's end. That needs the fitting's length, which is `w` or `h` by the axis, and so would be rewritten by turns. It also changed a cut with no problem. A fitting past the end is now listed, and its three checks are gone: the problem list reads the seat itself.

A half micrometre rounds up, so a fitting of odd length landed 0.001 mm out in a mirror, and turns made up for that in the offset. Adding 0.0001 to the seat has the half round towards the pipe's end instead. That, and measuring along the pipe, made two tests pass that had been expected to fail: the mirror image on a slope, and the 3 mm sliver between fittings that touch on one.

A slope now leaves a fitting at its distance along the pipe, so one at the middle of 500 mm moves 0.45 mm in plan at 6%. The first two reproductions of the slope faults demanded the old height of the middle, and had to be restated.

## The root

`hypot` squares and adds exactly, and rounds the root to a micrometre by one integer square root, so every target agrees. Keeping the root exact through the rest of a formula would need algebraic numbers. Rounding it errs by at most half a micrometre over the whole pipe, and by nothing on a level one.
It takes any number of sides, so heights need only a third in the seat's text. The checker works it out again with big rationals, by another method.

A program of level 7 cannot parse it, so copies and the API refuse it until the raise. Until then the editor writes the same seat with `max(abs(dx), abs(dy))` for the length, which is exact on square pipes and stays on the centre line of any other. Keeping the old seat for level 7 would have kept all its code for drags and turns.

## The order

| option | outcome |
|---|---|
| a check between each two neighbours | a deletion or an undo breaks the chain, and two people who each add one unseen leave that pair unwatched |
| a check for every pair | the same for unseen pairs, and the square of the count |
| the editor compares before and after each gesture | misses scripts, and two harmless drags that cross when they merge |
| **a rank on each fitting and branch** | chosen. It goes with its shape through copies, turns and undos. A new rank is in proportion to its place between its neighbours, so two unseen ones agree |

Old piping has no ranks, and writing them at the upgrade would change digests. So the editor does compare before and after, only to find which pipes to rank, as they stood. A rigid move writes none. That left a script's edit to other piping unwatched, until [authors recorded the order](recording-the-order.md).

## Facing

The facing says which size is the length, so the three are written together. With the size alone, a new length that was typed during a colleague's turn became the width. Now the later edit wins whole, and at worst the fitting lies across its pipe, which is listed. The price is that two people who change its width and height at once conflict.
The guess for an old fitting was first tested on straight valves alone. A tee of 0.5.0 is tied to its main and to its branch, which weighed the same, so it had no guess, and a three-way valve's went by its size. A paste or a turn made a tee of 40 mm come off by 16, with no problem. The pipe that one was put on now decides, unless it is square, where the guess would only turn its symbol.
Turning a seated fitting alone was first allowed, and listed. It is refused instead, since all that it could be for is done by a mirror.

A fitting that leads nowhere was first listed whatever its kind. Generated ships end their branches in blind flanges, and the manual's first example is a sea chest on one pipe, so that would have stopped sound releases. Only tees, and fittings that were put on a pipe, must lead on.

## What two people's random gestures found

The test makes fittings whose sizes tell their length, lets two people paste, turn, slope, drag and undo at once, and compares lengths, cuts and order whenever nothing is listed.

- **An undo took away old piping's first ranks** while a colleague's drag relied on them: 4 of the first 300 seeds. The same happened to a first `facing`. Both are now written outside the history, so an undo on old piping is exact in all but those.
- Two guests with one rank, as two unseen placements at one place give, were in no order. The next gesture numbers them afresh.
- Writing the facing and sizes in an undo overrode a size whose tie the same undo brought back. The test of one person's undos found that.
- A branch that had slid off its pipe was not counted when a valve was ranked, and came back out of order. It now stays a guest.

Beyond the test's 150 seeds, 499 and 729 failed, and both were first put down to the ruler. That was wrong for 499. A tee was put on a junction during an unseen turn, and came to rest 58 mm along the main from it. The branch then ended inside the tee, off its middle, and was cut by 65 mm with no problem. That is now listed.
In 729 a spare flange lay across a pipe's open end, with no tie. The ruler took it for one that the pipe was drawn from.
Six more failed among the next 3,000. In 1830 two turns at once left a pipe's end deep in a valve, beside its centre line, and the pipe was cut as if the valve sat on it. In 1504, 1779, 1860 and 2700 a stub of 24 to 30 mm lay wholly inside another pipe, at just over 1 in 5. Both kinds are now listed. In 1381 the ruler made a gap on a slope 0.9996 mm, and wanted a piece for it.
Two failed among 2,000 more, both by the ruler. In 3297 it wanted a piece longer than its pipe. In 4352 a pipe ends 0.046 mm inside the side of a valve, and is rightly cut at the face. The ruler knew only fittings in line, and now also measures how deep such an end is.

A trial then froze a branch of old piping, and the valve slid through it as before: a frozen shape cannot take a rank. A gesture that leads something past such a guest then added a broken check, which the recorded order has replaced. The same trial took back the first ranks, which had a row of their own in the activity, and so cleared a problem. They are now part of their gesture, and a take-back leaves them.

## What it costs

Processor time in milliseconds, natively in the test profile on a busy machine, with the three forms by turns. A tank is dragged that stretches every pipe, and each pipe has two valves. Each cell has three runs.

| seat | a frame, 50 pipes | a frame, 5,000 pipes | its start | its drop |
|---|---|---|---|---|
| old, with no ranks looked at | | 3.3, 2.3, 3.3 | 4.7, 2.8, 4.1 | 0.07, 0.08, 0.08 |
| old | 0.06, 0.03, 0.03 | 3.3, 2.4, 2.3 | 31, 30, 29 | 18, 18, 18 |
| level 7's | 0.12, 0.09, 0.09 | 9.9, 7.2, 7.1 | 45, 46, 45 | 31, 31, 31 |
| with `hypot` | 0.19, 0.17, 0.21 | 16.1, 15.3, 15.3 | 45, 45, 45 | 31, 31, 31 |

So a seat costs 1.3 µs more in each frame that moves it, and a pipe 5 to 8 µs at a drag's start and 4 to 6 at its drop. A root had no compiled line, and was evaluated by fractions for both coordinates.

Three changes followed. They were timed in the same way on 5,000 pipes, but on another day and a busier machine, and not by turns. Each cell has three drags after a first.

| change | a frame | its start | its drop |
|---|---|---|---|
| a root of a sum of squares is an instruction of a compiled line | 3.4, 3.1, 3.1 | 37, 31, 33 | 25, 26, 25 |
| and the drop skips pipes whose guests all have ranks in order, and ties are walked once | 4.3, 4.2, 4.2 | 38, 37, 39 | 1.1, 1.0, 1.2 |

The second row's frames run the same code as the first's, so they show the noise. Walking ties once gained nothing that could be seen through it, and the start has no hot spot.
The start could skip those pipes too, now that the order is recorded, but it would have to find out first that no two guests have one rank, and that is the same walk. It is still ten times what it was.
