# A restore landed a micrometre off

**Who found it.** A tester, with `solver-restore-and-take-back-land-a-micrometre-off`.

**How it showed.** With a midpoint that rounds, an untouched end was pulled by 0.001 mm.

**The cause.** Writing the rounded midpoint made one end give way. Putting that back moved the other, which had had its one write.

**The fix.** Each round may write every aim once more. The ends are then the latest writes, and the midpoint rounds as it did.

**The test.** `a_midpoint_that_rounds_is_taken_back_exactly` in `crates/activity/tests/take_back/colleagues.rs`.

## A take-back through a coefficient

**How it showed.** With `B.x = 3 * A.x`, B is nudged by 0.001 and A then by 0.010, which puts B at 0.030. Taking the first back left B at 0.029, unasked. In 200 seeds of four shapes, ratios from 0.3 to 7 and four nudges, 59 asked about a missed aim and 58 more differed from a replay in silence. Taking back the last change was exact in all.

**The cause.** Each value was aimed at where it is, less its own distance. Every distance and place is rounded, so the aims contradict the tie by micrometres. The write that met most of them won, and that could be to another shape than the one that the colleague had placed.

| option | against |
|---|---|
| Replay the later nudges | A take-back replays nothing, since later edits need not be nudges |
| Accept any aim within 0.010 mm | A ratio of 100 exceeds it, and it would hide real misses in rigid groups |
| Drop the followers' aims | What has no aim is held where it is, so they would fight the leader |
| **Aim the present sources, and take the other aims from a trial** | Chosen. Only where each tie's distances add up to within two of its largest coefficient, and exactly where it does not round. It costs one more copy of the layout |

The shape that was moved last goes back by exactly its distance. That equals a replay if the later nudges were all of one shape. If they went from shape to shape, each was worked out from a rounded place, and those roundings stay.

**Wrong guesses.** A follower then goes back by a slightly different distance than it came, so the change seemed to have a micrometre left, and offered it once that follower led (seed 357). So a value that is back takes the remainders tied to it along.
"Something has moved since" was first read from the present value alone, and then from the aim alone. Seeds 385 and 3275 each put a value back on its old place by chance, so it takes both.

**The tests** are in `crates/activity/tests/take_back/rounding.rs`.
