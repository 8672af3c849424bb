# Only the loser is told

**Found by** a model that held the manual's caveats against the README. The client's page had two such caveats, with no known issue and no test. **Fixed in part.**

**How it shows.** With `B.x = A.x + 50`, and both offline: Ann sets `A.x`, Bob then sets `B.x`, and Ann then removes the constraint. Bob's edit has moved Ann's value. She gets `overridden`, and he gets no `overwrote`.

Two real clients made two to four random edits each round on three shapes: values, definitions and removals. Of 1,358 lost values, the loser heard of all, and the winner missed 17. The five that were read each had a concurrent change of a constraint:

| the loser | the winner |
|---|---|
| sets a value, and removes its constraint | sets the other end in between |
| sets a value, and removes its constraint | ties the other end to a third shape in between |
| sets a value, and defines a constraint | defines one that clashes with it |

"Neither is told" did not show, and stays in the manual because nothing rules it out. The other caveat, a later move of a shape that a colleague has tied unseen, now tells everybody, with two people or three.

**Cause.** When the loser's edits reach the winner's copy, the removal's keep still holds the loser's value. It falls later, to a correction or a verdict, and nothing looked at it again.

**Fix.** A copy remembers the last 1,000 late writes that still showed, and judges again those that fall to a ruling. That takes a solve on either side of a ruling with corrections or rejections.

**Still open** is the second row. The correction says whose write the value now comes from, and not by way of which constraints, and the one that led there is gone.
Blaming any own definition that is near would give false notices.

**Tests.** `a_winner_hears_of_a_value_that_a_correction_moves_once_its_constraint_is_gone`. `tests/faults/open/only-the-loser-is-told.py` plays the second row, and is expected to fail.
