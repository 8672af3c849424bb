# A turn was half undone, or taken back without its ties

**Who found it.** A tester, in the browser.

**How it showed.** Undoing a turn after a colleague's nudge left the group half turned, with other pipe lengths. Taking a turn back dropped the ties that hold fittings on pipes.

**The cause.** Undo left out each nudged value by itself. A take-back defined its constraints before it wrote values, and a turn takes away the offset that a fitting's formula reads, so the formula was refused.

**The fix.** A turn is a rigid step, which is undone and redone whole or not at all. A plan gives shapes their missing attributes before it defines anything. That holds for a restore and a sister too.

**The test.** `a_turn_is_undone_whole_or_not_at_all` in `crates/editor/tests/editing/turning.rs`, and `a_formula_returns_with_the_attribute_that_it_reads` in `crates/activity/tests/take_back/colleagues.rs`.

**Cost.** Any colleague's change to a turned value blocks the whole undo. **Take back** still works.
