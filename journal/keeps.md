# What a removal carries

## Problem

Writes and definitions commute, because the solution is a function of priorities. A removal does not: the attribute that
the constraint computed falls back to its last write, which may be months old. In a Python model with 8 attributes, made
before the build, one author saw 16,175 such jumps in 59,000 edits.

## Options

The last three columns count 4,000 runs of 3 + 2 concurrent edits in that model.

| a removal carries | jumps, one author | an old value returned | a move undone that every serial order keeps | equal to no serial order |
|---|---|---|---|---|
| nothing | 16,175 | 2,912 | 0 | 3,104 |
| all its attributes, at its own priority | 0 | 0 | 629 | 1,139 |
| all its attributes, at inherited rank | 0 | 0 | 40 | 296 |
| its output at inherited rank, the rest at their sources' | 0 | 2 | 21 | 287 |
| its output at inherited rank | 0 | 66 | 14 | 455 |

No rule that the author applies alone is exact, so servers settle keeps afterwards, and we took the simplest rule: the last.

## What the model left open

- **"Just above" is not an order.** Two keeps can stand above one wish and later meet in one group. A rank is therefore a
  pair: the wish, and the removal with a count of the removals in its edit. A keep made from a keep has a later removal, so
  it stays above it.
- **A correction per removal needs a version between two edits.** We release one correction per touched slot per cut,
  versioned just above the cut's bound. That supersedes every settled keep and no unsettled one, overdue or not.
- **An overdue removal of a lock.** Our first plan gave its keep the trailing copy's position as its priority. On paper that
  lets the keep outrank the same laptop's next edit, and "unlock it, then move it" is the usual reason to unlock. The keep has
  the removal's own priority, and only its slot version is the position.
- **A slow clock.** An author whose time is behind the last cut would lose the slot with its own keep and see a jump. Applying a
  correction now moves a copy's clock past it.

`crates/layout/tests/convergence` checks all this against a plain replay. In its 600 seeds, 540 had no overdue edit and
equalled the replay exactly; the other 60 equalled the trailing copy. They held 2,938 corrections and 2,060 rejections.
