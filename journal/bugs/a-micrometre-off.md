# A restore landed a micrometre off

**Who found it.** A tester, with `solver-restore-and-take-back-land-a-micrometre-off`.

**How it showed.** With a midpoint that rounds, an untouched end was pulled by 0.001 mm.

**The cause.** Writing the rounded midpoint made one end give way. Putting that back moved the other, which had had its one write.

**The fix.** Each round may write every aim once more. The ends are then the latest writes, and the midpoint rounds as it did.

**The test.** `a_midpoint_that_rounds_is_taken_back_exactly` in `crates/activity/tests/take_back/colleagues.rs`.
