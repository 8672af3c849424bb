# A length that was typed during a freeze left heights out for good

**Found by** a model tester. After the thaw the pipe was raised, and a label said 3,000 mm for 5,000.

**Cause.** The arbiter rejects whatever names an attribute that a frozen shape lacks, so `P.length` was spelled without `z1` and `z2`.

**Fix.** A height that nobody has given is 0 with or without a name, so naming it is no longer rejected. From level 9 `P.length` is spelled alike for any pipe.

**Test.** `a_length_that_is_typed_during_a_freeze_minds_heights`.

**Cost.** Such a pipe then shows `z1` and `z2` as 0, as any other does. Formulas that were stored flat stay so. They show with `hypot`, and not as `P.length`.
