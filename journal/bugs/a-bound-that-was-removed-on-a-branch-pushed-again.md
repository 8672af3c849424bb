# A bound that was removed on a branch pushed again

**Found by** a model tester. Once a colleague had added a bound live, the shape jumped on the branch, and the preview was false.

**Cause.** A step has the formula for the bounds that its author knew of. Servers repair only the live layout.

**Fix.** Laying a step that adds or removes a relation ends with the repairs for its shapes, and they are part of what is published. It no longer takes away a `wanted_x` that a formula reads.

**Test.** `a_bound_that_is_removed_or_added_on_a_branch_is_so_whatever_is_added_live`.
