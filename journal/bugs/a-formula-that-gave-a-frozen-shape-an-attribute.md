# A formula that gave a frozen shape an attribute

**Found by** a tester, with `solver-frozen-shape-gains-an-attribute`. Offline, Ann gave A a `deck` and had a formula read it. Ben had frozen A. It then showed `deck` as 0, and the formula computed from that.

**The cause.** A freeze hides an attribute that was added unheard, but whatever a constraint names shows.

**The fix.** The arbiter rejects a definition that names an attribute which an accepted freeze hides, unless that shows anyway. Its author is told.

| option | why not |
|---|---|
| hide it though it is named | An export would have a formula that reads what its file lacks |
| bar the definition on every copy | That changes the solved result of old edits |

**The test.** `a_formula_that_was_defined_unheard_gives_a_frozen_shape_no_attribute`, which had been expected to fail.

**The other order.** A tester's `clones-formula-gives-a-frozen-shape-a-zero-in-the-other-order` had the freeze come late. It is now rejected, like any that an accepted constraint contradicts. In `clones-corrected-formula-gives-a-frozen-shape-a-zero`, a rejected correction fell back to the first such formula, which is now examined too.

**Checks, and formulas that are removed first.** A check had no verdict, and gave the attribute all the same. A formula that was removed before its verdict had no record to be judged by, so it was accepted, and
its follower kept the 0 that it had computed. At level 7 an edit states the added attributes that its ties name as [premises](a-turn-that-left-its-checks-turned.md), which outlast a removal.
The tests are `a_check_that_was_added_unheard_gives_a_frozen_shape_no_attribute` and `a_formula_that_reads_what_a_freeze_hides_is_rejected_though_it_is_removed_first`. They replace two that were expected to fail.

Keeping the removed formula in reserve instead was not built: a patch that has its verdict and lacks its removal would bring it back.

The attribute still shows until the verdict.
