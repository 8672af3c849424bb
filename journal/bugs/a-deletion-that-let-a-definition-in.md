# A deletion that let a definition in

**Found by** the model tester `solver`.

**How it showed.** At a site that was cut off, `B.x = A.x + 50` was enforced and `B.x = A.x + 9000` waited for its verdict. Deleting A moved B from 150 to 9100, for good.

**Cause.** A deletion removed its shape's constraints oldest first, and solved before each. The first removal let the second in, and the second removal kept its result.
The author, the trailing copy and the plain model all did so, which is why no simulation saw it.

**Fix.** All three remove the waiting ones first. An author does the same for any run of removals and deletions in a batch, such as a deleted selection.

**Tests.** `crates/layout/tests/unenforced.rs` has a deletion, two removals, two deletions, and a deletion that had seen neither constraint.

**Cost.** A cut that 0.2.0 made [keeps the old order](an-old-cut-by-a-new-rule.md).
