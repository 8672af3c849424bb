# A history that claimed too much

**Found by** the models that wrote and reviewed the history.

**How it showed.** "Overridden" marked every write that a colleague later changed, on purpose or not. Records from 0.2.0 lacked the end of a
constraint that went with another shape, and the answer looked whole. `loft status` exited with 0 when no server had part of the history.

**Cause.** [The history](../history-outside-the-log.md) was designed before edits named the writes that they knowingly displace, and never
recorded those names. A segment did not say which format had made it. A gap that nobody could fill counted as caught up, and was told nowhere else.

**Fix.**

- Each name becomes a row under the time of the write that it names. A write is overridden if the next one's writer had not named its edit, or
  if it now follows a constraint and no edit names it. Matching the writer, and not the very edit, survives thinning.
- Format 1 did file a rule under each of its shapes, so those rows together give what each lacked. Servers rewrite one old segment a second.
- A footer says up to what time format 1 recorded, and up to what time it forgot. Marks from then say "perhaps knowingly". An answer has
  `may_lack_ends` if the shape is from the forgotten time, or if an old rule has no end and is not in the layout. That also catches lost rejections.
- `loft status` exits with 3 once every peer has answered that it lacks a gap too.

**Still open.** What format 1 forgot is gone. The live layout could name the rules that still stand, but not those that ended before the
upgrade, so the answer would stay in doubt. [A later entry](what-an-old-folder-cannot-know.md) has that half.

**Cost.** One row for each edit that displaces a colleague's write. A question reads one more block of each segment. A gap that nobody can fill
keeps the status at 3 until it passes the retention.

**Tests.** `a_write_is_overridden_only_…` and `thinning_makes_…` in `crates/history/tests/history.rs`; `a_stored_history_…` in
`crates/loft/tests/cluster/past/stored.rs`, of which one is expected to fail; `a_gap_that_no_peer_can_fill_is_reported`. The cluster's test of
the mark expected it on a write that had been seen. It now makes that write offline, and checks the seen case as well.
