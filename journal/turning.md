# Turning and mirroring

## The problem

Shapes have no angle, and constraints name axes: `P.x1 = T.right`. Turning a skid means new values and new equations. Four turns must give back what there was, and the editor must still recognise its own rules, which it does by their text.

## Restating an equation

| option | outcome |
|---|---|
| substitute `c - A.bottom` for each `A.x` | always right, but the text grows with each turn, and gaps are no longer dimensions |
| go through the normal form | only linear equations have one, and it rearranges what people typed |
| **change single tokens** | chosen |

Each part of an expression either keeps its value in a mirror or becomes its negative. A sum flips the signs of the terms that disagree with it, and `min` becomes `max`. That is its own inverse, letter for letter, except that `left` and `top` come back as `x` and `y`.
It works only for equations that do not depend on where the origin is. The rest, such as locks, tie a shape to the ship, and so are left alone as ties to unselected shapes are.

## What else moves

A drag stretches the pipes that leave a selection. A turn that did so would fold runs back on themselves, with nothing to say why. So nothing outside moves: the edit is tried first, and refused by naming the tie.
That alone would refuse nearly every click, so piping and riders that hang on the selection and nothing else are taken along. A pump in a line can still be mirrored, since its ties hold as they are.

A stretch such as `A.w = B.x - A.x` has no mirror image, because `A.w` cancels out of it. The layout would accept that with another follower, so followers are compared.

## Coming back exactly

- A definition computes its follower, which would change what leads. The edit ends by writing the old sources again.
- A label's `dx` becomes `dy`, and a pump's `facing` appears. Both are taken away again when they have nothing to say. A fitting has since been given [a seat](a-seat-is-one-distance.md) that no turn touches, and always states its facing.
- The corner shifts by half the difference of the sides, rounded towards zero, so that two turns cancel.
- A half micrometre always rounds up, so a follower can be 0.001 mm off in a mirror, which would move the next pivot. The editor remembers the exact bounds for its next turn.

The test draws random plants with the tools, and compares exports after each round and each undo. A thousand seeds found two things.
A fitting that is longer than its pipe stands at the low end, whichever that is, and is now refused. And in one, two fittings that touched came to overlap by 0.001 mm, which is listed as a problem.
Refusing that was tried and taken out, since it could refuse the mirroring that leads back.

A generated ship of 19,000 shapes and 38,000 constraints, less its 12 locks, comes round exactly. A turn of it took 4 to 5 s, and one of 3,000 shapes 0.75 s, natively with debug assertions on a busy machine. Nothing has been tuned.
