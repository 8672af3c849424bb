# A follower past a fork or a restore

**Found by** a developer, from reading the code. Both have now been shown.

## A late rejection

**How it showed.** After a fork, a settled constraint can be rejected. `a_follower_hears_of_a_settled_constraint_that_is_rejected_after_a_fork` gives the trailing copy such a ruling. The mirror kept `x` at 700, and the layout had 0.

**Cause.** The rejection changed the settled layout with no step.

**Fix.** It gives a step, as a removal does. That belongs to the edit that defined the constraint, so the activity lists that as having done nothing, like any rejected definition.
A ruling without a cut does not say its level, and all records must be the same. So the trailing copy's checkpoint says whether its last cut was of level 7. Below that the fault stays.

**Rejected.** Breaking the steps off would let any forking client erase the activity. Dropping the row at a cut of level 6 needs nothing stored, but a server that read the ruling again after its upgrade would have a step that the others lack.

## A restore

**How it showed.** With real processes: a follower took its cursor, a backup was made, `x` was set to 900, and the follower read that. The restored cluster took the cursor, and had no changes. The mirror had 900, and the layout 0.

**Cause.** A follower reads shapes later than its cursor, and no server knows how much later.

**Fix.** A restored layout draws a mark, its cursors carry that, and any other cursor gets 410 `gap`. The message names the same place with the new mark, for programs that keep only the changes.

**Test.** `a_follower_that_has_read_what_a_restore_loses_must_begin_again_each_time`.

**Rejected.** Naming every shape in the first page after a restore misses the shapes that only the mirror has. The backup's id as the mark is the same in two restores from one backup.

**Cost.** Every follower reads the layout again after a restore. The first request for changes there needs an arbiter. A layout that 0.4.0 restored has no mark.
