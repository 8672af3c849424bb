# Habits to measure by

## The problem

The main job had been tuned on `loft generate script`, of which 95% is small drags. On traffic from outside, with selections, formulas and pastes, its p99 was seconds. None of that showed in our own
benchmarks, which also timed only a receiver.

## Options

- **Keep a fixed script for each costly kind.** That is how the last tuning went wrong: one form is learnt. A move of 5,000 shapes of one rigid group needs two writes, and the same move of pipes needs thousands.
- **Add them to the knots.** Those vary the links under one drag, and are over and above the rate. They say nothing of many people each doing a little.
- **Habits, whose form the seed draws, mixed into a ship's traffic within its rate.** Chosen. One generator feeds the table for one copy, the random search and the cluster.

## The first table

Milliseconds of processor time, seed 1, on a shared machine, before any of the work that it guided:

| habit | an editing copy, each second | all authors | trailing copy | longest for a receiver | for an author |
|---|--:|--:|--:|--:|--:|
| none | 9 | 37 | 28 | 0.2 | 0.3 |
| locks | 9 | 48 | 42 | 0.2 | 0.3 |
| updates | 12 | 61 | 50 | 7 | 27 |
| tug | 17 | 35 | 27 | 1.5 | 0.3 |
| pastes | 26 | 95 | 157 | 16 | 52 |
| selections | 57 | 120 | 133 | 0.9 | 0.5 |
| rollup | 71 | 171 | 74 | 40 | 43 |
| moves | 125 | 486 | 570 | 9 | 42 |
| knots | 182 | 570 | 197 | 40 | 80 |
| captions | 211 | 189 | 149 | 52 | 58 |

The judge was expected to matter. Beyond merging as any copy does, it took under 1 ms a second in every row. The trailing copy, which nobody had timed, took up to six times a copy's.

With 96 copies on 32 cores, every millisecond that one copy stalls is three for the last of them. So a target of 8 ms over the wire allows stalls of under 3 ms, not 16.
