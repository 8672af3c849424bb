# Freezes that went by what was asked

Trials with two people in the browser found three faults of one kind. Each told of an edit's own fate, and not of what the layout showed.

## Two mendings at once

The second is rejected, with its ties. Its author's inbox said for good that those were rejected, though they were in force, and one of the two was told that their shape had another id.

| option | why not, or why |
|---|---|
| Write no entry for a rejected mending's ties | Needs a level, leaves stored entries false, and a running copy makes its own from the verdict |
| Leave out any rejection while its like is in force | Changes what two people who define one constraint are told. And the entry would come back once that tie was removed |
| **Leave it out if its own edit's shape is a spare, or has gone** | Chosen. One function serves the record's entries and a copy's. A mending that adopted its shapes falls back on the like being in force |

A renaming is left out if both things are of the same lines, and one came with a returned shape that is frozen.

## A loss after the thaw

The entry's winner was the freeze's op, and the editor knew that only from the attribute being held now. After the thaw it said that the owner had changed the shape.
The thaw's write shows until somebody writes again, but not whether the loss was to the freeze or to an earlier edit. A field would change every stored entry.
A thaw's writes already have a part of an op that no choice has. From level 8 a freeze gets that part as a winner. It also puts right a late write that loses to the thaw itself. Earlier entries stay as they were.

## A deletion that was taken back

The shape came back with its origin and no pins, and the breach still called it deleted. Its second tie was refused too, since the first had made it held.

A take-back or a restore now makes the shape and mends in one edit. Such a mending is only for the shapes that its edit has made, or taking back one deletion would bring back all.
Mending wherever an edit gives an origin was not built: undo's rehearsals and branches make such edits, and the commonest case is an Undo by somebody who has not heard of the freeze.
So a server mends when all the missing shapes are back unchanged. If one has been worked on, that would lose the work unasked, so the breach stays and says that it is back.

**The tests.** `two_mendings_at_once_leave_nothing_in_an_inbox`, `a_loss_to_a_freeze_says_so_after_the_thaw_and_a_loss_to_a_colleague_does_not`, `a_frozen_shape_whose_deletion_is_taken_back_is_held_again` and `a_frozen_shape_is_held_again_once_its_deletion_is_undone_or_taken_back`.
