# Two fixes that were left out

**Found by** us. Both are known issues, and stay so. Each fix was written, and time ran out before it was fully tested. Neither was shown to be wrong.

## Two tabs on two sides of a cut

**Cause.** One tab's snapshot replaces the one that [the other's feed goes on from](own-edits-that-stay-out-of-sight.md).

**What was built.** A snapshot leaves what it replaces beside it, until it has all of that or every site has answered without it. A tab that opens merges such a side only if own edits are in it or rest on it.
Both layouts lack retired writers, so each counts a writer as seen up to the newest thing of theirs that it has, or lists as removed.

Its four scripted tests passed. It never ran in a browser or in the simulator. It costs up to two more snapshots on disk, and could show a deleted thing offline once its removal has left the list.

Replaying the old feed on the new snapshot was only weighed. It fails after a fold.

**Fixed later,** [in much that way](../two-sides-in-one-stored-copy.md).

## A rejected constraint that shared its identity

**Cause.** Such an edit is settled once in its first place, with no verdict, and its names count there.

**What was built.** Its names of colleagues' work did not count in a place that it had lost, or would lose to a later edit of the same cut. That compiled, and its tests were not run.
It leaves an edit that was accepted and settled before its twin came, for which closed entries would have to open again.

## Not tried

A machine that starts on an empty folder could note that, and have its first read of each layout ask every site. Today it does so only if a server at another site answers.
