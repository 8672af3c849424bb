# Finding the worst case

**Problem.** Every published figure came from the generated ship, which is mostly rigid, and layouts that others wrote were 5 to 40 times slower. We had tuned to our own generator.

**What we built.** A knot is a form (which node hangs on which), a kind of link and a kind of traffic, each chosen apart, and `worst` plays every combination.
We chose the whole grid over a random search: 288 cases took a minute, and a row's name says what is to blame. A search would find mixtures that the grid cannot.

The first run found drags of 7 to 49 ms through formulas, at 190 to 1,200 ns for each attribute that changed, where the ship's ripples take 20 µs. After compiled pages and
planning by parts, those take 0.14 to 0.36 ms. The same search then put slopes on top, a kind added on the way, at 27 ms in layers.

**The median of a case is not the cluster's p99.** Three knots drawn at random still put 400 copies 4 s behind, where the last release fell 16 s behind. Four copies share a core there, a fight has 180 steps a second, and the first steps of
an unprepared ripple cost up to 100 ms. We did not profile that run.

## Slice digests

A slice was every 251st shape by identity, so finding it read all 250,000 identities. We guessed that the scan was the cost, and made a slice a stretch of the order of identity, found by counting bits.
A slice takes 2.1 to 3.5 ms after that, against a median of 3.2 that was measured before on another machine, so the guess was mostly wrong: the time goes on encoding 7,000 attributes and 2,800 constraints.
What it should remove is the 17 ms slice, by reading: a shape with 40,000 constraints no longer has them all in its own. Smaller slices, or digests that follow the changes, are untried.
