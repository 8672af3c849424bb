# A namesake that was taken for a double

**Found by** a model tester. [An earlier entry](a-tie-that-moved-a-colleagues-shape.md) left it open.

**How it showed.** Two people made or imported a shape under one id, alike in every value. At its next reload the later one's tab removed that shape, and put its constraints on the other.

**Cause.** A tab removes a shape that it brought back if a colleague brought it back too. A layout does not say which shapes were brought back, so a new tab took all of its user's for such.

**Fix.** The keepsake lists the newest 1,000 edits that brought shapes back, and is written as soon as there is another. A new tab takes over only their shapes. Listing edits keeps it small,
since one undo can bring back thousands.

**Not chosen.** Taking a shape for brought back if its user had deleted one of that id. That misses **Bring it back**, and still takes an import that was deleted and made again.

**Cost.** If a browser dies between storing an undo and storing the keepsake, a double of that undo stays, under its `~` id.

**Tests.** `a_later_copy_leaves_a_shape_that_two_people_made_alike_under_one_id` and `a_double_is_removed_after_two_reloads_…`, in `restoring.rs`, and one in `web/tests/undo.test.ts`.
