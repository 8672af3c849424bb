# A clash that a tied cell moved

**Found by** the model tester `t-pipe`, in [the fix for a list that was refused every time](a-list-that-was-refused-every-time.md).

**How it showed.** `R.bore = P.bore + Q.bore`. After a list's preview, Bob typed P and R. The import listed both as clashes that it had left alone, but wrote Q, which drove Bob's P from 55 to 25.

**Cause.** A clash was dropped from the cells that the trial holds to their values, so nothing noticed that it moved. A clash with a row's stamp had the same fault, with no preview.

**Fix.** Every clash stays in the trial, as a claim to the layout's value. A cell that would move it is left out and reported, like any cell that is tied to one which says otherwise.
If the trial is refused, it is now also repeated without the cells that the preview did not show.

**Tests.** `a_clash_is_not_moved_by_a_cell_that_is_tied_to_it` and `nor_by_a_tie_that_is_newer_than_the_preview`. Both failed before.

**Cost.** A cell that is tied to a clash waits for the next import, or for `--overwrite`.
