# A typed height ignored constraints

**Found by.** A model tester, in Chromium.

**How it showed.** With one end locked, Height sloped the pipe and lengthened its cut, with no problem. With a tied fall, At its end was dropped and only the neighbour moved. A riser's typed Length tore its joint.

**Cause.** The heights that follow were planned from values alone, and the edit was never tried. The write that kept the other end still could outrank the typed one. A length took nothing along.

**Fix.** `editor/src/lift.rs` tries the edit, and plans again with the heights that constraints moved, until the two agree. If a planned height does not show, it refuses and names it. A length that changes a height goes the same way. The test then found that a branch in the middle of a following fall carried that fall's far end too, and that is fixed with it.

**Test.** `editor/tests/editing/lifts.rs`.

**Cost.** One trial, and one more for each tied fall in a row. A height beside a frozen or locked pipe is refused, where it used to part the joint.
