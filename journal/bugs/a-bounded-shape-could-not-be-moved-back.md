# A bounded shape could not be moved back

**Found by** a model tester. The inbox would not restore a move that had fallen to a slack bound. A move could not be taken back after a nudge. Taking back the older of two bounds threw the shape to a limit. Two undos gave a false "Left alone".

**Cause.** Restores left out whatever was locked. Plans and undos took `wanted_x` for somebody's value, and the shape's place for another.

**Fix.** A restore's write goes through. A plan aims at the shape's place, writes `wanted_x` to meet that, and asks about neither it nor the formula. An undo brings back only `wanted_x`.

**Test.** `a_move_that_fell_to_a_slack_bound_comes_back`, `a_bounded_shape_goes_back_by_a_distance_and_stays_when_one_of_its_bounds_is_taken_back`, `two_undos_leave_a_pushed_shape_as_it_was`.
