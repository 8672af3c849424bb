# A loss that was closed from another shape

**Found by** the simulator, once it [ran level 7](the-simulator-at-level-7.md): 2 of 600 seeds with freezes and forks.

**How it showed.** A lost write was in no inbox.

**Cause.** Two people had brought one deleted shape back at once, so its line had two shapes. A write to any shape of a line closed its writer's losses on all of them, even on one that was still there.

**Fix.** It closes those of that shape, and of the line's deleted ones. The checker's rule now also demands that the write comes after the deletion.

**Test.** `a_write_to_one_of_two_shapes_that_came_back_closes_no_loss_on_the_other` failed with an empty inbox.

**Wrong guess.** I first took the key for the edit's write of `part`, which nobody wrote again, and looked for a fault in thaws. An edit's writes are not in the order of its request.

**Cost.** One look at the layout for each entry that a write may close.
