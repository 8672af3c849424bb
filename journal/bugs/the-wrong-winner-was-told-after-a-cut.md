# The wrong winner was told after a cut

**Found by** a model tester. Bob overwrote Ann unseen while a site was away. Carol, who had both edits, set the value again. After the heal Carol was told that she had overwritten Ann, and Bob heard nothing.

**Cause.** The winner was read at the end of the cut that settled the loss, and that cut spans the whole absence.

**Fix.** From level 9 a long cut looks at the layout once for each second of its edits, and a write keeps the winner that it first had. Following the names back from the holder would have been exact for one attribute, but not through ties, and needs every name of a cut in memory.

**Test.** `the_winner_is_whoever_first_displaced_a_write_however_long_the_cut`.

**Cost.** A solve for each second of an absence, at the heal. A cut of under a second makes none.
