# A move that arrived with the removal of its tie counted twice

**Found by** a model tester. The activity said that the removal had moved the shape back, and taking the move back went twice as far.

**Cause.** The move's own row had its ripple, since the tie was still there. The removal then took its author's keep, and the correction of that was put down to the move again.

**Fix.** From level 9, edits that arrive together give the steps that they would one by one. A seeded test compares the two, and found each further part:

- A keep that the cut's own removal has left needs no row for its correction: that removal's row leads straight to it.
- The second removal of one constraint takes no keep in the trailing copy (seed 14).
- A removal's row has the slots that the replay found before it, and not those that earlier removals carried (seeds 42 and 250).

**Test.** `offline_edits_that_arrive_together_are_named_for_what_they_do_one_by_one`, which passed 4,000 seeds, `a_move_that_arrives_with_the_removal_of_its_tie_is_taken_back_once`, and the simulator's check `Activity`.

**Cost.** Steps that were recorded before level 9 stay as they are.
