# A length could not be changed after a turn

**Found by** a model tester. After a mirror `P.length = 300` was listed as a `hypot`, and its box was refused. A pipe with a least length could not be mirrored.

**Cause.** A length was found by its exact spelling, which a turn changes.

**Fix.** A length is found by its structure, in any order and with any signs.

**Test.** `a_length_can_be_changed_after_a_turn_and_a_pipe_with_a_least_length_mirrored`.
