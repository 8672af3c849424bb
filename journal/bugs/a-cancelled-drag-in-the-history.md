# The history ended in the middle of a cancelled drag

**Found by.** A tester, with `follow-old-scripts-cancelled-drag-stays-in-the-history`.

**How it showed.** A script dragged V to 200 through the API and cancelled. V was at 0, and its folded history ended at 200.

**Cause.** A cancel hides its gesture. Since [two runs were kept apart](two-runs-made-one-change.md), a draft without `after` is a gesture of its own, so it hid only itself. A draft over 16 KiB always had a new writer, with the same result.

**Fix.** Large drafts use the writers that small ones do. A cancel whose gesture the node does not know from its start is recorded as an undo, which the history lists.

**Test.** `a_cancelled_drag_is_hidden_whole_or_else_the_history_ends_where_the_shape_is`. It was written with the fix: the script is what failed first.

**Cost.** Without `after` the history lists every step, and then the undo. So the tester's script, which wants none listed, passes only with `--large` or `--control`.

**Rejected.** Joining drafts that write the same attributes: two runs of one script do that too, and the cancel of the second would hide the work of the first.
