# Functions, and a pipe's length

A formula could not say "on the nearest frame", "a longer hanger above DN100" or "as wide as that pipe is long".

## `if` skips, and does not select

| option | result |
|---|---|
| Work out both results, and pick one | One step, and no jumps. But `if(A.w = 0, 0, 10 / A.w)` is then the error value, and guarding a division is half of what `if` is for. Texts are appended as they are worked out, so it could not give one |
| **Two steps that skip** | Chosen. The same two serve numbers and texts |

A formula with `if`, `round` or a root is not compiled to a line of integer arithmetic. It goes through fractions, as one that might overflow does. No formula that could be stated before takes another path.

`if` compares numbers only. Texts are never on the stack, and nobody has asked.

## `round` under a paste or a turn

`round(A.x, 600)` depends on where the origin is, unless the distance is a multiple of the step. I first meant to let that case keep its text. But the test for "says the same anywhere" probes with one distance,
so `round(A.x, 0.5)` would have passed it, and been mirrored into something else. So a rounded position always counts as absolute. A rounded distance is turned with its value kept, since a tie goes up and so `round(-a)` is not `-round(a)`.

## `P.length` is spelled out by its author

`length` is a name that stored layouts use for attributes of their own, and a template is compiled without its shapes, so it cannot tell which is meant.

| option | result |
|---|---|
| A shorthand in the parser, like `right` | Every stored `P.length` would change its meaning |
| A mark in the template | A new stored form. An export could not say it, once the pipe had an attribute of that name too |
| A second spelling, `P.length()` | Unambiguous, but each of the twenty places that read an equation's names would have to learn it |
| **The author writes `hypot(P.x2 - P.x1, P.y2 - P.y1)`** | Chosen. Nothing else changes: undo, branches, freezes and files see an ordinary formula. The inspector shows `P.length` for that text |

The cost is that an export has the long form, and so has the inspector after a quarter turn, which swaps the two sides.

The gate for level 7 reads a request's text, where it would find no `hypot`. So an author at level 7 does not spell a length out, and refuses it as 0.5.0 does. An import's rehearsal had borrowed "at level 7" to mean "change no type", which would have refused `P.length` in every file. It has its own flag now.
