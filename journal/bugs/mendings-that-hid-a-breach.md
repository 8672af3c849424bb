# Mendings that hid a breach

**Found by** the simulator, seeds 2307335090 and 3307322043: a frozen shape differed from its pins, and the freeze listed no breach. Both were put down to forks, and the second to a wrong check. Printing each freeze's parts at the failure showed two real faults.

## A pending mending under another freeze

It needs no fork. A frozen shape is deleted unseen, brought back by an undo, and moved. One person freezes it there, while another mends the first freeze.
The older of the two pending pins wins, so the shape stays moved. But the pending mending counted as having brought it back, and only the *winning* pin is compared with what shows. So the first freeze looked whole until the verdict, which at a cut-off site is the heal.

**Fix.** A pending mending that shares a shape with another freeze counts only if its own pins show. Reporting it as `Differs` was the first plan, but the list of problems asks only a shape's first freeze about that, so it would have stayed off the list.

**Test.** `a_mending_that_a_pending_freeze_overrules_hides_no_breach`.

## A double that stood in for its original

After a fork, a shape and a double of it were both frozen. The original was deleted unseen. The mending looked for a shape of that origin, found the double, and pinned it a second time: a freeze of four shapes had three, with no breach.
The check was right to object, since the block's bill had lost a part.

**Fix.** A mending adopts only a shape that the freeze was not made of. Otherwise it makes a new one, and the two are listed as doubles again.

**Test.** `a_frozen_double_does_not_stand_in_for_the_shape_that_is_missing_beside_it`. **Cost:** none for either.
