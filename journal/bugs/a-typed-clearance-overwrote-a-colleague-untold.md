# A typed clearance overwrote a colleague, and nobody was told

**Found by.** A model tester, in Chromium.

**How it showed.** A colleague raised a bound's gap to 100 while 60 was typed in its box. Enter made it 60.

**Cause.** `restate` threw away the sight that `set_gap` compared.

**Fix.** Both ask `has_seen_gap`, and refuse once. Giving the edit the old sight was not chosen: bounds share a constraint, which a colleague or a server may have made again for another reason.

**Test.** `losses::a_gap_is_not_typed_over_a_bound_that_has_changed_meanwhile`.

**Cost.** None.
