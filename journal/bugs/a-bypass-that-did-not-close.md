# A bypass did not close on its sheet

A model tester printed a spool with a bypass round its valve. One piece was drawn on the wrong side of its tee, over another.

**Cause.** The picture was laid out as a tree, with long pieces drawn short, so the last joint of a ring fell anywhere.

**Fix.** The arms round each ring keep their directions, and are stretched as little as will close it. If that leaves one too short, a multiple of the true lengths is added to all, which opens no ring.

**Tests.** `the_two_sides_of_every_weld_of_a_bypass_are_drawn_at_one_place`, `a_ring_closes_with_no_arm_turned_back`.
