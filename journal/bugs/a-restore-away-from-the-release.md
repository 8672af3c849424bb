# A restore moved a shape away from the release

**Who found it.** A tester, with `solver-restore-moves-a-shape-away-from-the-release` and `solver-restore-does-more-the-second-time`.

**How it showed.** A returning tie pulled the chosen shape from just where the release had it. A one-way tie did so unasked. With a two-way tie, a second run did the opposite.

**The cause.** A value that was right already was no aim, so it weighed no more than one outside the query.

**The fix.** Every value of a chosen shape that the edit could move is an aim, and [the judge](one-judge-for-plans.md) asks about each that is missed.

**The test.** `a_restore_holds_a_chosen_shape_that_is_right_already_or_asks` in `crates/difference/tests/releases.rs`.
