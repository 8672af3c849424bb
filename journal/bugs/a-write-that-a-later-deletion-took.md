# A write that a later deletion took

**Found by** the model tester `t-rec`, in every recorded run.

**How it showed.** Ann sets `A.x` offline, and Bob then deletes A. Both copies were told, but the history had no mark, as if Bob had known.

**Cause.** Only a deletion with a lower priority than the write was looked at. A deletion does name the writes that it had seen.

**Fix.** A write gives way to the deletion or the next write, whichever is first, and is marked unless that names it. No edit names a write in the edit that made the shape, so those are never marked.

**Test.** `so_is_one_that_a_later_deletion_had_not_seen` failed before.
