# Notices beside a removal

**Found by** the model tester `t-told`, who was asked to break [the fix for untold winners](only-the-loser-is-told.md). That fix cut them from 10 to 1 in 540 random cases. **These two are still open,** and 0.2.0 has each. [A third](notices-at-a-reopening.md) is fixed.
The layout is right in both, and whoever loses a value is told. Each starts with `B.x = A.x + 50`, and two people who are apart.

| Ann | Bob | how it shows | likely cause, by reading | script in `tests/faults/open` |
|---|---|---|---|---|
| ties B to C | sets `A.x`, sets `C.x`, and removes the constraint | She is not told. | The value falls to a correction, in which her part is a tie and no write. | `a-winner-by-a-tie-is-not-told.py` |
| removes the constraint, and sets `A.x` | sets `B.x`, and removes it too | Both hear that her value is lost, and then it shows. | His keep holds it down until the correction. | `a-value-that-shows-is-called-lost.py` |

No fix was tried, for want of time to have one checked. Both come from judging a loss before its edits are settled. Waiting for that would hold every notice back for as long as a cut lasts.
