# Only the loser is told

**Found by** a model that held the manual's caveats against the README. The client's page had two such caveats, with no known issue and no test.

**How it shows.** With `B.x = A.x + 50`, and both offline: Ann sets `A.x`, Bob then sets `B.x`, and Ann then removes the constraint. Bob's edit has moved Ann's value. She gets `overridden`, and he gets no `overwrote`.

Two real clients made two to four random edits each round on three shapes: values, definitions and removals. Of 1,358 lost values, the loser heard of all, and the winner missed 17. The five that were read each had a concurrent change of a constraint:

| the loser | the winner |
|---|---|
| sets a value, and removes its constraint | sets the other end in between |
| sets a value, and removes its constraint | ties the other end to a third shape in between |
| sets a value, and defines a constraint | defines one that clashes with it |

"Neither is told" did not show. The other caveat, a later move of a shape that a colleague has tied unseen, now tells everybody, with two people or three.

**Cause.** When the loser's edits reach the winner's copy, the removal's keep still holds the loser's value. It falls later, to a correction or a verdict, and nothing looked at it again.

**Fix.** A copy remembers the last 1,000 late writes that still showed, and judges again those that fall to a ruling.

**Wrong guesses.** I first looked only at rulings with corrections or rejections, but an acceptance lets a waiting definition in. I also took every loser's notice for true. Many named a value that its author
had moved, and that showed again only until the correction. My first fix told the winner of those too. Now neither is told.

The random edits then checked each notice against what its value's author saw before going online. In about 1,000 rounds no notice went to one side only, but for 7 that named a value which its author had moved.

**Still open** are those. A colleague's removal frees the old value for good, and a further edit moves it again. Passing over every value that was once moved in sight would hide the loss of one that undo has brought back.

**Tests.** `both_hear_of_a_value_that_a_correction_moves_once_its_constraint_is_gone`, `a_winner_hears_of_a_value_that_falls_when_its_waiting_definition_is_accepted` and
`a_value_that_its_author_had_moved_is_not_lost_when_it_shows_until_a_correction`. `a_value_that_its_author_had_moved_is_not_lost_to_a_colleague_who_frees_it_and_ties_it` is expected to fail.

**Cost.** A solve on either side of a ruling that has corrections or rejections, or has verdicts while a definition waits.
