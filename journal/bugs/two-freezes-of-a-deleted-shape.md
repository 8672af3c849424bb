# Two freezes of a deleted shape

**Found by** the simulator, in seed 3300131518.

**How it showed.** At one copy a frozen shape took other values, and its freeze listed no breach.

**Cause.** Printing both freezes' pins where the arbiter tries them showed that the shape was not there. A clone had deleted it. So the arbiter saw no clash, and accepted a second, older freeze with other values for it.
The copy was on the other side of that fork and still had the shape. The older freeze's pins went on top, and a breach is only looked for against the top pin.

| option | result |
|---|---|
| Report a breach where two freezes' pins differ | True, but the shape still changes. It is built too, since an arbiter of 0.5.0 accepts both during an upgrade |
| **Reject a freeze that disagrees with an accepted one on a shape that is gone** | Chosen. It is the verdict that it would get were the shape there, so it no longer turns on when the deletion came. It costs nothing unless both have lost a shape |

Verdicts are logged, and not worked out again, so this needs no level.

**A wrong guess.** I first looked for a constraint from the other side that overruled a pin. That does give a breach.

**Test.** `two_freezes_of_a_deleted_shape_are_accepted_only_if_they_agree_on_it`.
