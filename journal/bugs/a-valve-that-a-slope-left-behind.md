# A valve that a slope left behind

A tester found it in a browser. A valve stayed at its old height when its pipe was given a slope, with no problem listed. No valve could be put on a sloped pipe, and the pipe kept a check that it stays horizontal.

A fitting was tied to the height of the pipe's start, and the tools took only level and upright pipes.

On a slanted pipe, a fitting or a branch now takes its height from a formula over both ends. Typing a slope replaces the ties of what is on the pipe, and removes that check, in the same edit.
If a script or a colleague makes the slope, a fitting that it leaves outside the bore is a problem.

The first version passed its scripted tests, which sloped a run of one pipe. The browser showed that **Replace** itself turned the square tie into a check, which a longer run would have kept.

Using the formula on every pipe would need no replacing. We did not, because a branch could then never pull its main sideways.

The tests are in `crates/editor/tests/editing/slopes.rs` and `web/tests/piping.test.ts`.

## The seeded test

`cutting.rs` draws, slopes, fits, drags, turns and deletes, and then wants a problem or the lengths that a ruler gives. It keeps 300 seeds of 40 steps. Longer runs found two differences.
At seed 3,472 a sloped pipe from the middle of a flange lost 0.11 mm more than the flange's own size, which we mended. At seed 1,579 the test itself wanted a piece of 0.81 mm beside a valve.
The final code passes 4,500 more seeds, in which 38,405 states had a problem, and the rest had fittings measured 665,437 times, a quarter of them on slopes.
