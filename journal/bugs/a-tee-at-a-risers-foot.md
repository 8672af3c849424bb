# A tee at the foot of a riser

**Found by** a tester, with `papers-tee-on-a-risers-foot-is-not-taken-off-the-main`.

**How it showed.** A main was released uncut under a tee that was tied to a branch on another deck.

**Cause.** Decks were overlooked for a pipe that ends on the fitting's pipe, but not the other way round.

**Fix.** Either counts.

**Test.** `a_tee_on_the_foot_of_a_riser_comes_off_the_main_on_the_deck_below`.

**Cost.** None.
