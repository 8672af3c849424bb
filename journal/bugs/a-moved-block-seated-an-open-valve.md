# A moved block seated an open valve

**Who found it.** A tester, with `page-paste-seats-an-open-valve`.

**How it showed.** A 500 mm main on deck 3 had an open valve on deck 4 over it. After a paste or drag of both, the cut list was 200 + 210, with no problem listed.

**The cause.** `seat_selection` seated every fitting that was not joined on any pipe near it.

**The fix.** A fitting is not seated on a pipe that is selected with it, or that is on another deck by the rule of the problem list. Among several shapes, one that is declared open stays so.

**The test.** Three in `crates/editor/tests/editing/ends.rs`, from `a_block_that_is_dragged_or_pasted_gains_no_ties_within_itself` on. Before the fix each found the two ties of a seat.

**Not chosen.** Never seating a fitting that is declared open. Whoever drags one spare onto a pipe means it to go in, and an older test demands that.

**The cost.** Open fittings that are dragged onto a pipe together are not tied to it.
