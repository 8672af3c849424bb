# Pages of compiled lines

## Problem

Tapes made one kind of ripple quick: a single group of linear links, dragged while nothing else changed. `worst` plays every form of
knot with every kind of link and traffic, and showed how little that covered. A chain of formulas is 40,000 groups of one attribute, so it
had no tape. Nor had layers that read each other. One cut threw a whole tape away, and a rigid link that read a dragged datum had its body
walked node by node. Each of those cost 100 to 1,600 ns for an attribute that changed.

All figures here are for 40,000 attributes, on a 32-core machine with a load of 50 to 200 from other work. That makes everything up to
twice as slow, and cache misses slower still, so only large ratios mean much.

## The roofline

By our count, a line that adds is about 16 instructions and 48 bytes: four cycles, or 1 ns. Along a chain each waits for the one before, which is 4 cycles
for a sum and about 9 for an exact division by a reciprocal. So the floor for a stored value that may round is 40 to 100 µs a ripple. The bare
gather in `bench/run solvers`, which has no factor, check or rounding, took 21 to 40 µs in the same runs.

## Options

| option | verdict |
|---|---|
| Quicker evaluation of the graph as it is | Not built. A tree's 1,300 ns are cache misses through five arrays, which no arithmetic cures. |
| One tape for a whole ripple, across groups | Not built. Any cut or resize would record it again, at 10 to 50 ms. |
| A dirty bit and a list of readers for each instruction | Not built. The list's length is a branch that cannot be predicted on a tree, which costs more than the instruction. |
| Pages of 64 lines, each run whole | Built. A whole page costs about what one body did, so sparse changes lose nothing and dense ones gain 64 times. |

Three decisions kept it small.

- **A slot holds a distance, not a value.** It is how far the body has moved since it was seated, within 68 km. So overflow is ruled out when a line is
  compiled, wherever the ship lies, and the only check at run time is one comparison of the result.
- **Order is never a matter of correctness.** The dependencies have no cycle, so running whatever is dirty until nothing is gives the one answer. Pages
  take the order of their first body's group. In a group, the pages that read later ones go first, backwards, so a drag from the far end needs no new
  order. A page that runs eight times in a solve is dissolved, and the next ripple seats its bodies afresh.
- **Whatever would have evaluated a body recompiles its line.** Writes, resizes, cuts and joins needed no code of their own.

Convoys stay. They make a follower cost nothing, where a line costs a few nanoseconds and 70 bytes.

## What each step gained

The median drag frame in `worst`, in µs. Each column adds to the one before, and is filled where that step was meant to matter.

| | before | pages | lines kept in the page | loosening | running order, narrow loops | ratios |
|---|--:|--:|--:|--:|--:|--:|
| tree of formulas | 51,185 | 304 | | | 166 | |
| chain of formulas, with cuts | 13,743 | 135 | | | | |
| layers of scaled links | 11,156 | 211 | | | | |
| clusters of sums | 2,334 | 372 | | | | |
| layers of two-line formulas | 27,668 | 3,980 to 5,471 | 1,287 | | | |
| layers of rigid links | 5,616 | 18,768 | | 185 | | |
| tree, dragging a datum that all links read | 13,362 | 24,808 | | 230 | | |
| chain of slopes | | 57,187 | | | 21,381 | 1,999 |

The two rows that pages seem to worsen were measured at a load of 127 against 53, and do not use them. The slopes' middle figure also has
fractions that cross-multiply before they reduce.

- **Lines kept in the page.** A formula of two lines first had a box of its own. After an import the allocator scattered those, and each was a cache miss.
- **Loosening.** A rigid link that two large ripples strain is made loose, and becomes a line. The price is that the group is no longer one body until it is opened
  again, so a drag of it costs 0.1 to 0.2 ms. That is why one typed change does not do it.
- **Running order, narrow loops.** Lines were found through a table of their order, and a chain asked at each whether its input was the last result. With the lines
  stored in order, and a loop for each of chain or not and one operand or two, the quickest frame of a chain of sums fell from 194 to 92 µs, and of a scaled tree from 282 to 138.
- **The former listing.** Dragging a chain from its two ends by turns compiled every line again: 3,340 µs at best. A page now keeps its lines as they were before
  they last turned, and swaps: 660 to 700 µs. Most of what is left is the plan, which writes a new driver into each of 40,000 bodies.
- **Pages at opening.** A ripple's first frame evaluated it the old way and then compiled it, which took 20 to 130 ms. That is worse than before, and a few such stalls would
  decide a run's p99. The order of groups at opening is already a depth-first forest, so a tree of 4,096 bodies is a stretch of body numbers, found at no cost. The slowest frame
  of a tree of scaled links fell from 80 ms to 0.7, and of layers of formulas from 134 ms to 1.4.

## What it costs elsewhere

On the generated ship, with the best of four passes for each edit, and pages switched on and off in one process:

| solve, ns | no pages | pages from 32 upsets | from 512 |
|---|--:|--:|--:|
| `set`, mean | 514 | 531 | 530 |
| `move`, mean | 4,837 | 4,895 | 5,054 |
| ripple, mean | 19,909 | 10,213 | 11,334 |
| ripple, p99 | 161,231 | 31,377 | 43,525 |
| heap growth in 20 s, kB | 1,780 | 1,943 | 1,902 |

The threshold hardly matters, and is 128. That setting's own pass ran half as slow again on every row, which we put down to the machine.

## Wrong guesses, and what is left

- We expected interpreting fractions to be the cost of formulas, as a profile had said. In a tree's first frame it was under a tenth of the solver's samples. The rest was finding the terms.
- We expected a quick interpreter to be enough for products. A slope's fractions overflow 128 bits and are reduced, at 500 to 1,500 ns a formula, so ratios got a line too.
  Its bounds must show that the fractions would not have overflowed either, since that is an error value on which copies must agree. Layers of slopes exceed those bounds,
  and still take 1,200 ns an attribute.
- A chain of plain sums is only as quick as DeltaBlue, at 2.4 ns a line, since both are near one dependent step an attribute. Composing such a page into one flat add might halve that, and
  would help no other kind.
- A fight along a long chain cannot reach 0.15 ms while each link's direction is stored. It would take a direction for each stretch of 64 links, which every reader of the plan would consult.
- A ripple that opening cannot foresee still pays for its first frame, or its first three if links must be loosened: one from an attribute that is only read, or through links made since.
- Scattered writes over layers of mixed links loosen them a few bodies at a time, and each round dissolves pages. Over two seconds the median frame was 1.4 ms, against 2.5
  before, but the p99 was 56 ms against 12, at four times the load. Loosening a whole group at once is the next thing to try.
