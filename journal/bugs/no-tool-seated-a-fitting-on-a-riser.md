# No tool seated a fitting on a riser

A model tester put a valve on a riser's ring in Chromium. It got no tie, so it had to be declared open, and a move of the riser then dropped it from the cut list with no problem.

**Cause.** The editor offered a seat only on a pipe that has a length in the drawing.

**Fix.** A valve or a flange that is placed on the ring is held over it, at the middle of the longest free stretch. One that is dragged there is held at its own height, if the riser has that.

**Test.** `a_fitting_is_seated_on_a_riser_and_goes_with_it`.
