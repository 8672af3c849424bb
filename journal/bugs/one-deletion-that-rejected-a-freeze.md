# One deletion that rejected a freeze

**Found by** a tester, with `one-deletion-rejects-a-whole-freeze`. Ann froze a block offline, Ben deleted one of its shapes, and none of it was frozen.

**The cause.** The arbiter demanded all of a freeze's shapes. Had the deletion come a moment later, it would have been a breach.

**The fix.** It is a breach in either order, and `mend` brings the shape back. Only a freeze with no shape left is rejected, or a mending that lacks any. Only the arbiter changes, and 0.4.0's copies know such a state, so it needs no level.

**The test.** `a_deletion_is_a_breach_though_it_comes_before_the_verdict_on_the_freeze`. Two tests of the inbox had used one deletion to get a rejection, and now delete both shapes.

**Cost.** Such a breach stops releases until it is mended or thawed.

**What it uncovered.** In a tester's `clones-mend-erases-work-on-a-returned-shape-untold`, the shape had been brought back and worked on, and `mend` wiped that work as if knowingly. It now names only the writes whose values it keeps, so the rest
are lost work. It also knows a tie that came back with another follower. The test is `work_on_a_shape_that_had_been_made_again_is_not_named_and_so_is_lost`.
