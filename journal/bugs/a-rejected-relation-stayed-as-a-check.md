# A rejected relation stayed as a check

**Found by** a model tester. Its author heard of a rejection, and the relation was still listed, as a problem.

**Cause.** Only its constraint got a verdict.

**Fix.** The check has the premise that its constraint is accepted, so the arbiter rejects both. What either had replaced comes back.

**Test.** `a_new_relation_whose_constraint_is_rejected_is_rejected_whole`.

**Cost.** A premise, at level 9. The record has an entry for each half, and an inbox shows them as one. Restoring one alone by its key gives an ordinary constraint, or a watched relation.
