# Flat lines in place of pages

## Problem

[Pages](pages-of-compiled-lines.md) were quick when all 64 of their lines changed, and that was all that we had timed. A small edit under a tree of
formulas crosses one line on each of seven pages, and ran 450. A web of formulas that was relinked while it was dragged kept dissolving its pages, and
cost 3 s for each second. A ripple from an attribute that is only read stalled for 30 to 80 ms. And there were three ways to move a body (a heap, a convoy and
a page), each with lists that the others had to patch.

The floor is about 4 ns for each line that changes. All figures are from a loaded machine, where one run varies by half. Old and new ran side by side, and a
replay's times are the best of three passes for each edit.

## What we built

A value is its node's offset, its body's base and one slot. One rule keeps the rest true: whatever changes a value otherwise than by its slot makes the constraints
on it stale. A convoy became a body that names another's slot, with no lists. Ports and exits became the readers of a slot. The heap became a sweep over dirty bits.

| one receiving copy, ms for each second | pages | lines | longest solve, ms |
|---|--:|--:|--:|
| the ship | 6.0 | 5.7 | 1.8, 1.7 |
| a long chain pulled from three places; one that is locked meanwhile | 4.1; 2.2 | 3.4; 2.2 | 0.7, 0.6 |
| small edits under a tree of formulas, and a spacing that is scrubbed | 70 | 11 | 42, 0.9 |
| the ship and three knots | 109 | 71 | 30, 8 |
| *forms of 20,000 that we wrote after the design was done:* | | | |
| a chain of one-way offsets, dragged and resized | 9 | 1.1 | 9, 0.05 |
| a scaled chain pulled from its two ends by turns | 23 | 17 | 1.9, 1.1 |
| points on a slope whose ends move | 77 | 44 | 52, 15 |
| a division by zero that comes and goes at the head of a chain | 73 | 44 | 11, 11 |
| a web of formulas, relinked 1,000 times a second | 3,119 | 71 | 162, 10 |
| *and three that we then fixed:* | | | |
| a text for each length of a run that is dragged | 173 | 0.5 | 6, 0.04 |
| a resize between two nodes that thousands read | 135 | 6 | 4.7, 5.9 |
| such a node joined to a run and cut off again | 51 | 3.5 | 12, 0.4 |

A dense ripple costs about what it did: 110 to 230 µs for 40,000 lines. On a seed that we had not used, one second of each of `worst`'s 336 cases took 6.5 s in all against 15.3, and 61 took over 30 ms against 83.
Some took twice as long as with pages: partly their first step, and partly noise, which we did not separate.

An hour of the ship's traffic went from 10.3 ms a second in its first fifth to 12.7 in its last, in one run under a changing load, and the heap from 128 to 145 MB. Slots are never given back, and loosened links never
made rigid again, so some of that is likely to be real.

## What each step gained

- **Dirty bits alone** took a small edit under formulas from 12 µs to 3, and made dense ripples 2.5 times *slower*: 10 ns a line. We had hoped that marks would hide behind each line's wait
  for the one before. With every core shared, instructions count and waits do not.
- **Whole words.** After a word in which most lines changed, the next runs without marks, and a summary marks all its readers at once. That is 4 ns again. We did not decide by a word's
  history, since then the first small edit after each ripple pays for whole words.
- **Order by repair.** Fixed places for every link would need a group laid out again at each join. We let any order be right, count repeated runs, and move the lines downstream of the trouble when the waste
  would pay for it. A move costs 150 to 600 ns a line, not the 50 that we guessed, so three cheap rules avoid most. New lines are sorted by group (with quicker wiring, a first scrub went from 26 to 15 ms). A link that is made again gets its old place, and
  a large group gets both directions at opening (the longest solve of a fight on a scaled chain, 10 to 2 ms).
- **Formulas** are worked out once for each relation, and then fitted to each line. A chain of slopes, in ns a line, where pages took 35 to 55:

  | | ns |
  |---|--:|
  | one program for each relation, shared | 800 |
  | the line's own code, with one bound on all products | 300 |
  | a bound for each product | 90 |
  | operands that are a slot plus a constant, in 64 bits | 90 |
  | all code in one array | 28 |

  The first two mostly fell back to fractions, because one large constant used up every product's room, and each slope turned out to have a relation of its own. We then blamed the arithmetic, and rewrote it for no gain
  that we could see. It was the allocator scattering the code, which the entry on pages had already told us. Layers of slopes went from 29 ms a step to 1.2.

## What lost

| on the ship | solving, ms a second | heap after 20 s, MB |
|---|--:|--:|
| as built | 2.2 | 129 |
| no riders: a line for every follower | 4.4 | 145 |
| every line made at opening | 3.3 | 153 |

Without riders the editor would also have a mover for each label of a block. Making every line at opening gains a third on small edits under formulas, for 24 MB in every copy.

**Waking every much-read attribute at opening** removed the stall of its first change (15 to 50 ms, to 2), but loosened the groups that read it, so their drags cost 150 µs and not 2. It also gave each slope a second
moving factor, which overflowed 64 bits and took 1 µs a line. That cliff got a second run in 128 bits. Opening now wakes an attribute only if its readers are texts, or links that are still.

## What is left

- The code is no smaller: about 2,750 lines for values against 2,610. Summaries and repair take what pages and convoys did.
- Slopes cost 28 ns, of which a 128-bit division is a good part. At 60 steps a second through 40,000, that is 70 ms a second.
- The first change of an attribute that a large rigid group reads still stalls for 15 to 110 ms, once, and that of one which 40,000 still formulas read for 30 to 40. A repair of 40,000 lines takes 10 ms or more. The first step of any large ripple makes its summaries, in 1 to 2 ms, which pages did not need.
- Moving 2,000 scattered shapes of a scaled tree takes 15 to 30 ms, nearly all in planning: each part is walked for each of its ends, and once more for the plan. One walk of the whole group is untried.
- An error that comes or goes costs 0.5 µs for each body that it passes.
