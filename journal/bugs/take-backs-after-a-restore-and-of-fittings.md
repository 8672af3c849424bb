# A take-back after a restore did nothing or went too far, and a fitting stayed under a nudge

**Found by** a model tester. Ann moved A by 40, and Cat's take-back crossed Ben's nudge. Once the loser had restored their work, another take-back had nothing to do, or moved A 40 too far. A valve's or a label's drag was left alone if it had been nudged since.

**Cause.** A restore looked like any typed value, and a take-back that was outranked left no step. `sits_at`, `dx` and `dy` were no positions.

**Fix.** From level 9 a restore's step names the write that it brings back, and an outranked take-back has a step. A restore then counts as that edit, and reverses what had overridden it. One list says what goes back by a distance, and has heights too.

**Test.** `restoring_a_nudge_or_a_take_back_that_lost_puts_that_in_force`, `a_drag_of_a_fitting_or_a_label_and_a_lift_are_taken_back_under_a_nudge`.
