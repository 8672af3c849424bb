# A fitting at the head of a riser

**Found by** a tester, with `bills-fitting-with-a-deck-cuts-the-main-below` and `bills-tee-between-decks-shortens-half-of-the-main`.

**How it showed.** A tee that stated deck 4 took 130 mm out of a main on deck 3. A tee with no deck came off only one of the two pipes of such a main.

**Cause.** [The exception for risers](a-tee-at-a-risers-foot.md) overrode the fitting's own deck, and followed only one joint.

**Fix.** Joints inside the fitting are followed to any depth, but down a riser only if it has no deck. Giving it the decks of all joined pipes was rejected untried: one pipe with no deck would put it on every deck.

**Test.** `a_fitting_on_the_deck_at_the_head_of_a_riser_leaves_the_main_whole`, `a_tee_on_the_foot_of_a_riser_comes_off_both_halves_of_the_main`. Only the tester's script was seen to fail before the fix.

**Cost.** One more list for each fitting; not measured.
