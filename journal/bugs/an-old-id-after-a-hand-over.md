# An old id after a hand-over

**Found by** a tester, with `feed-an-upgrade-gives-an-old-id-to-a-colleague`: 3 of 3 runs.

**How it showed.** A running client's shape was `renamed`. After an upgrade, the script's `delete` by the old id deleted the colleague's shape.

**Cause.** The new program starts a new run, whose `ready` is hidden, and is not told what the old run's ids meant.

**Open.** No fix was tried, for lack of time. A test needs two releases' programs. 0.4.0 passes nothing on, so its successor would have to find those ids in its folder or inbox.
