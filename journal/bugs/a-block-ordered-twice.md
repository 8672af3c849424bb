# A block that was ordered twice

**Found by** a tester, with `papers-since-orders-or-cancels-an-unchanged-block`.

**How it showed.** `bom --since` ordered or cancelled a whole unchanged block.

**Cause.** Only a release's own query was checked for meaning another part, and only one form of question about freezes.

**Fix.** One function checks that and `--where`. It refuses if a shape is on both sides and is picked on one, because an outline is missing, its freezes differ, or nothing of its own changed.

**Test.** `a_difference_is_refused_if_its_own_query_picks_unchanged_shapes_on_one_side_only`. Only the script covers freezes.

**Cost.** More differences are refused. Pick by an attribute.
