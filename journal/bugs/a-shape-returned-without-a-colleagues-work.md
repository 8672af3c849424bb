# A shape returned without a colleague's work

**Who found it.** A tester, with `solver-deleted-shape-returns-without-a-colleagues-work`.

**How it showed.** One gesture moved a shape and later deleted it. A part number that a colleague had set in between was gone when it came back.

**The cause.** It was made from the layout before the gesture's first edit.

**The fix.** It returns as it went, less what the gesture's own steps had done to it.

**The test.** `a_shape_returns_with_what_a_colleague_did_during_the_gesture_and_the_preview_has_all_of_it` in `crates/activity/tests/take_back/colleagues.rs`.
