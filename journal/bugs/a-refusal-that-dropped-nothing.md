# A refusal that dropped an attribute which was not there

**Found by** [the sweep](a-sweep-of-91000-seeds.md), in seed 3300131798, which has forks and freezes.

**How it showed.** A copy panicked with "the shape has it", as it took back an edit that it had refused.

**Cause.** A write to a new attribute notes that it is to be dropped, before it is made. The drop assumed that the attribute was there. It was not, since a mending had written a box's `x` to a pipe that had come back in its place. That needs no fork.

**Fix.** An attribute that is absent is left so, which is the state to go back to.

**Test.** `a_mending_is_refused_whole_if_its_shape_has_come_back_as_another_kind`.
