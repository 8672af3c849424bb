# A run that was drawn in two goes

**Found by** the model tester `page`.

**How it showed.** Draw a run from a pump half-way, and go on from its loose end to a tank. The tank could then be moved over the first part, and nothing was listed.

**Cause.** A new route added "passes through" checks only for its own pipes and its own ports. An end that was dragged onto another run's end had the same gap.

**Fix.** Both look at the whole run that the joint makes: the pipes on each side, and the equipment at each far end. `Stretch::clearances` is the one place that writes these checks.

**What failed.** I first went on through any pipe's end. `breaking.rs` then listed a branch that left a corner and crossed another run's tank, so only a free end continues a run.

**Test.** `a_run_that_is_drawn_in_several_goes_is_kept_out_of_the_shapes_at_its_ends` draws three pipes in five orders, each way round. **Cost.** A walk along at most 64 pipes each way.
