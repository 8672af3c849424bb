# A belated edit that took its twin's back

**Found by** the simulator, in one of 17,000 fresh fork seeds, once its replay told twins' edits of one time apart.

**How it showed.** A removed formula's attribute went back to its old value, where it should have kept the computed one.

**Cause.** A replay takes belated edits back by their priority, which a clone's edit of the same time shares. That one's constraint was taken back too, and never given again.

**Fix.** Belated edits are known by the span of their parts.

**Test.** `a_belated_edit_takes_back_nothing_of_its_twins_of_the_same_time`.
