# A refusal that dropped an attribute which was not there

**Found by** [the sweep](a-sweep-of-91000-seeds.md), in seed 3300131798, which has forks and freezes.

**How it showed.** A copy panicked with "the shape has it", as it took back an edit that it had refused.

**Cause.** A write to a new attribute notes that it is to be dropped, before it is made. The drop assumed that the attribute was there. Why it was not is untraced.

**Fix.** An attribute that is absent is left so, which is the state to go back to.

**Test.** `a_refused_edit_is_taken_back_though_its_new_attribute_is_gone` is that seed. It now passes every check, digests included.
