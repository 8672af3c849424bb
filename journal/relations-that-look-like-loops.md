# Relations that look like loops, and bounds

## The problem

Six of the first seven relations that we tried on piping were refused as cycles, though only equations that must be solved at once are real ones. The `cycle` rule is what makes the plan a function of priorities, so it stays.
The author restates the equation instead, and sends ordinary definitions, checks and writes. No op, ruling or stored form is new, so all but `P.length` works at level 7.

## What keeps the typed form with its constraint

| option | outcome |
|---|---|
| the typed text in the constraint's template | one thing by construction. But a constraint's shapes are those of its terms, and naming the others as terms brings the loop back |
| the typed form as what undo, paste and export carry, restated each time | an import in another order defines it before a tie that it relied on, and that tie is then refused. An export would not give the same values |
| a check with the constraint's id | ids part in a paste, a refit and between namesakes, and a script from 0.5.0 may have a constraint and a check under one id |
| **a check that ends with `0 * (all that the constraint names)`** | chosen. Two constraints in force cannot name just the same attributes, so that finds the partner. Renaming, turning and files carry it with no code of their own, and a deletion on any copy takes the check too |

The price is an ugly rule in an export. Problems and panels show the typed text.

## Finding a form

Substituting back to the sources gives a canonical form, which decides exactly whether an equation holds already or is false. It is a poor constraint: it names whichever attributes lead today, perhaps a frame at the other end of the ship. So the forms that are tried rely on as little as they can:

1. Terms of one body become one term, along the shortest path.
2. A fitting's place becomes its seat.
3. Locked terms are put in terms of the nearest free ones.
4. The newest equation that put two of the terms in one group is removed, and restated after the new one.

The last was not in the design, but without it a Z with equal legs cannot have a leg of 1,500, nor a row a pitch. In 400 random systems of six equations on six boxes, all judged by Cassowary too:

| | restated | hold already | false | sound, and refused |
|---|---|---|---|---|
| without step 4 | 607 | 61 | 68 | 901 |
| with it | 1,097 | 122 | 253 | 145 |

The first row was measured by accident: a test for slopes, meant to leave those alone, is true of any equation along one axis.

Each substitution adds its constraint's worst rounding to the check's slack. Where all is exact the slack is 0.

## Writes that go through

"The oldest source" alone makes a drag alternate between two sources, since each write makes the other the oldest. So the attribute that was asked for is written too, and a source that was last written in the same edit is taken again. That needs no memory in the author, and so serves scripts as well.
That second write does another job. If a colleague has removed the constraint unheard, it shows, so the move is not lost at all. A write that is no source is named by its own edit, so it brings no false notice.

Several attributes at once are one linear system, by elimination. A lever that a bound stops is passed over for the next, and one that brings the aim no nearer is taken back: without that, a shape that pushed its own other side ran away by twice the drag in each frame.

A row's far pump moves by whole multiples of a micrometre of pitch. Shifting the whole row by the remainder would hit the aim, and was left out: it writes a second source in every frame, and lets the end that should stay creep.

## Bounds

The formula is a function of a body's bound checks and ties, and is worked out again at the end of any edit that takes one of those away. So removing one bound of three, cutting a body in two and tying two into one are one rule. A write past a bound stores where it came to rest, or the pump would follow a retreating bulkhead to a place that nobody saw.

## What went wrong where features met

- **Doing more than a request says broke every planner.** Restores, take-backs and branches put an edit together in parts, and each part was tidied before the next could put its half back. The editor's history missed writes that it had not asked for. Making the expansion idempotent failed twice in the seeded test, on a lever that the second pass chose differently. What worked is one marker, `verbatim`: a request is spelled out once, and from then on means just what it says.
- Removing a constraint could not remove its check at once, since a mirror replaces the one and may leave the other. It waits for the end of the edit.
- A take-back of a deletion brought a size back a micrometre out, where its tie rounds and now flowed the other way. The new requests only happened to find it. What returns is now written again if it is within a rounding.
- The seeded test crashed settlement with no relation at fault. Dividing a keep takes back writes, and took a write to `x` in the edit that made its shape for the first value of a further attribute. Removing a tie then tried to drop `x`.

## A bound that outlived its check

A formula is written from the checks that its author knows. If a colleague removes one of those unheard, or a tie of the body, the formula keeps that limit. Two people who each remove one of two bounds leave a formula with no check at all.

| option | |
|---|---|
| An attribute for each bound, which its removal clears and the formula reads | Right with no repair. But each bound shows as an attribute, and turns, pastes and files must carry it |
| The next write to the body repairs it | The bulkhead pushes without a write to the body, and a frame of a drag would remove and define |
| Count limits against checks | Misses a bound that was changed, whose new check is there |
| **List a limit that no check explains, and have the arbiter's server write the formula anew** | It is a function of the state, so it covers ties too. It costs a few seconds of a listed problem |

The removal of the last known bound also takes `wanted_x` away, so the shape jumps to a limit meanwhile. The repair puts it back where that removal kept it.
A formula that somebody typed with an attribute called `wanted_x` has no check either, and must not be removed. So those that stand for checks read `wanted_x + 0`.

## What it costs

`relating 250000` puts 600 random relations on a generated ship, between shapes up to 20, 2,000 or any number of lines apart. Processor time in milliseconds, of one run in the test profile on a machine with a load of about 170:

| | count | median | worst |
|---|--:|--:|--:|
| a gap or equal gaps, made | 273 | 0.5 and 0.9 | 109 |
| the same, refused as a cycle | 72 | 4 and 12 | 71 |
| the same, refused as a conflict | 47 | 2.2 and 1.4 | 398 |
| a bound, made | 66 | 0.3 | 247 |
| a bound, refused as a cycle | 25 | 13 | 318 |
| a write that goes through | 594 | 53 | 123 |
| a locked write that is refused, before and after | 1,430 | 0.004 and 0.011 | 0.2 |
| a removal, before and after | 300 | 0.033 and 0.035 | 0.3 and 343 |

A layout with no relation pays one comparison. The slow cases are probably all on the ship's largest bodies, which random bounds soon lock: a body is walked once for each bound on it, and several times for a write. The solver knows its bodies already, and asking it is the next step. That has not been tried.

## The same lever in a branch

The same 14 random edits, made live and in a branch through `loft client`, differed in 1 of 82 runs: a repeated move through an equal pitch took the other source. Seed 132 of the branches' random test showed it too, so that test left relations out.
The choice of a lever reads which writes came in one edit, and a branch changed that in two ways.

- **It dropped the write to the locked attribute,** as one of no effect. A step now keeps such writes beside the first of their `set`, where 0.5.0 does not look. Among the others it would ask about each. If a colleague removes the relation, the write shows, as it does live. One that did not go through is laid only while it is still locked, since nobody saw its value.
- **It lays a batch as several edits.** With only the first fix, 200 seeds passed, and seed 454 did not. A step now says which parts were one edit, and the view's layout counts those as one.

| for the second, weighed and not built | why not |
|---|---|
| The first lever that was written after the attribute, in any edit | It needs no grouping, but a move would override the source that its user has just set |
| The lever, while the attribute still shows its write | A colleague's move of the other source makes a drag alternate |
| Laying a batch as one edit | Each part finds its shapes in what the last one made, and what no longer fits is left out alone |

The test now has relations, and a further mix that is mostly moves and batches of moves. In every other seed it lays the branch afresh after each edit.

That found a bug which had nothing to do with branches: **an equation was refused as a cycle the first time, and restated the second.** The solver's answer on whether a constraint would fit passed over an attribute with no node, as one that nothing can depend on.
But an attribute that is only read has no node. The failed try gave it one, so the next was right, until the layout was loaded again. Verdicts ask only about constraints that are stored, whose adjustable terms have nodes.
The solver's comparison with its reference now asks before each constraint is added, and four of its five tests failed without the fix.
