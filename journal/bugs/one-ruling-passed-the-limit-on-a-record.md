# One ruling passed the limit on a record

**Found by** a model tester, with `corrections-over-1-gib-stop-the-layout-for-good`.

**How it showed.** 68,000 boxes read one label. One person made that 16,000 bytes long, and another deleted its shape unseen. Every arbiter then reported a failed disk, at every start, and no `sync` ended again.

**Cause.** All corrections of all unreleased cuts went into one ruling, which is one record of the log. It had 1.09 GB, and the store took 1 GiB.

**Fix.** [Corrections go out 16 MiB at a time](../rulings-of-a-bounded-size.md). The names that a ruling's rejections blame are bounded too, and the store takes any record that its header can describe, which is 4 GiB.

**Test.** `scenarios/bulk.rs` in the server's tests, with rulings of 4,000 bytes. A folder that 0.6.0 had left in that state was opened by this version, and synced after 20 s with the right labels.

**Cost.** A large cut's corrections come at about 128 MiB a second at most, and copies see them in parts.
