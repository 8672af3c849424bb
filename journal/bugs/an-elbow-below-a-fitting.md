# An elbow below a fitting

**Found by** a tester, with `paper-fitting-with-a-deck-spoils-an-elbow-below`.

**How it showed.** A valve that stated deck 4, at the head of a riser, gave `#error` to the main on deck 3 if that ended at the riser's foot.

**Cause.** [A fitting with a deck](a-fitting-at-a-risers-head.md) did not follow its pipe down to the one that it ends on. It did take in pipes that end on its own, and at an elbow each ends on the other.

**Fix.** Where its own pipe ends on the other, only the first rule counts.

**Test.** `a_fitting_on_the_deck_at_the_head_of_a_riser_leaves_an_elbow_below_whole`. Only the tester's script was seen to fail before the fix.

**Cost.** None.
