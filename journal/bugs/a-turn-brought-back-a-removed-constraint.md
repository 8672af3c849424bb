# A turn, or making room, brought back a removed constraint

**Found by** a model tester. One person removed a relation or a constraint while another turned its shapes, or typed an equation that it had to make room for. It was there afterwards, and nobody was told.

**Cause.** The replacement has another identity, so the removal named what had gone.

**Fix.** [A replacement does not outlive a removal](../what-outlives-a-removal.md).

**Test.** `turns_do_not_bring_back_a_relation_a_bound_or_a_constraint`, `making_room_does_not_bring_back_an_ordinary_constraint_or_a_relation_with_no_key`, and against going too far `a_turned_constraint_stays_if_nobody_has_removed_it`.
