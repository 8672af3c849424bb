# The upper of two risers could not be clicked, and Tie knew no riser

**Found by.** A model tester, in Chromium.

**How it showed.** Of two risers over each other, a click found the newer. A loose valve in a riser could be declared open, but not tied.

**Cause.** A click went by size and age alone. Tie looked only at pipes with a length in the drawing.

**Fix.** The higher riser wins. Tie seats a fitting as a drop does.

**Test.** `lifts::a_click_finds_the_upper_of_two_risers` and `a_fitting_that_lies_in_a_riser_can_be_tied_there`.

**Cost.** None.
