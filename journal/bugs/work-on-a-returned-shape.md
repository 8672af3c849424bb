# A take-back misjudged who had worked on a shape

**Who found it.** A tester, with `solver-take-back-forgets-work-on-a-returned-shape`, `solver-take-back-deletes-work-made-during-the-gesture`, `solver-false-question-after-a-thaw` and `solver-false-question-about-its-own-gesture`.

**How it showed.** Taking back a creation deleted a colleague's work unasked, if the shape had been deleted and brought back, or if the work came in mid-gesture. It blamed a thaw, and the gesture's own last frame.

**The cause.** It went by whether an attribute's last write was later than the gesture's last row. A return and a thaw write everything, and a quick frame has no row.

**The fix.** It goes by the record: any step of another change that wrote a shape of the line, any write that is not settled, and any tie that the change did not make. A return by somebody outside the change's family is asked about too, since it may bring values that no step wrote. The catalogue lists a deletion under the shape's origin, so a narrow rewind finds the whole line.

**The test.** `work_on_a_shape_is_remembered_when_that_has_been_deleted_and_brought_back` and `work_during_a_gesture_is_a_colleagues_and_its_own_frames_and_a_thaw_are_not` in `crates/activity/tests/take_back/colleagues.rs`.

Comparing values with those that the change left was not built. It names nobody, takes a ripple for work, and needs every value of an import.
