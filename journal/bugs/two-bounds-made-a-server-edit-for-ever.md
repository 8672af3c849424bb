# Two bounds made a server edit for ever

**Found by** a model tester. With `U.x >= 600` and `U.x >= round(F.right, 600)` a server rewrote their formula 25 times a second, undid steps of a drag, and stopped releases.

**Cause.** Limits were struck out of the formula's text, so one was also struck out of another. The sweep went on until nothing was left to do, and each turn wrote a position.

**Fix.** A formula is read as a set of limits. A repair that would change nothing is refused, each is tried once in a look, and none writes where a shape is wanted while it has a formula.

**Test.** `bounds_of_which_one_is_spelled_inside_another_need_no_repair`, `a_repair_does_not_beat_an_offline_drag`.
