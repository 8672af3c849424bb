# Plans overlooked further attributes

**Who found it.** A tester, with `solver-apply-deletes-a-shape-that-the-sister-added-to` and `solver-preview-omits-further-attributes`.

**How it showed.** A sister's shape was deleted unasked, with an attribute that only the sister had. Previews of shapes that came or went lacked such attributes.

**The cause.** The first compared only the release's attributes, and the second listed only the standard ones.

**The fix.** A deed has every value, and [the judge](one-judge-for-plans.md) holds each value of a shape that goes against the base.

**The test.** `neither_a_formula_nor_a_deletion_takes_a_sisters_own_value_unasked` in `crates/difference/tests/releases.rs`, and `a_shape_returns_with_what_a_colleague_did_during_the_gesture_and_the_preview_has_all_of_it` in `crates/activity/tests/take_back/colleagues.rs`.
