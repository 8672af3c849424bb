# A number that came back by chance

**Found by** the seeded test of undo. **Still open.**

**How it shows.** Ana types a number and ties it. Ben moves it, and then changes another constraint, which gives it her number again. When he undoes that, she is told that it is lost.

**Cause.** Her claim wakes when its value shows again, and an undo that moves a follower is taken not to have seen it. Only a keep of the undoer's under it counts as chance.

**Tried, and not kept.** It counted as chance too if the value had been moved, the newest thing behind it was a constraint of the undoer's, and the undo removed that constraint.
That mended the case, and passed every pinned seed. But of about 55,000 fresh seeds, 200014693 failed, which passes without it: an undo wiped a value, and its author was not told. A missed notice is worse than a false one.

**Test.** `undoing_a_step_that_hit_a_colleagues_old_number_by_chance_gives_no_notice` in `crates/editor/tests/editing/colleagues.rs` is expected to fail.
