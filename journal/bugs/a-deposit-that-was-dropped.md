# A deposit that was dropped

**Found by** a tester of [deposits](saving-unseen.md) (`depot-backup-omits-saved-deposits`).

**How it showed.** A site died for good, and its copies were told `saved` by another. That site's backup lacked those edits. If the dead site was abandoned or refilled, one lost edit took with it every later one of its writer.
The new scenarios read 0 for 10 and 2 for 4. They also showed that a write was dropped though another deposit held the creation of its shape.

**Cause.** A release asked of each edit what a session does: that all it follows and names is there. A session can refuse, since it has promised nothing. A backup read only the layout.

**Fix.** A deposit is always released whole. A layout already takes an op on something that is gone, and the record already tells its author, so a lost shape is treated as a deleted one.
Once anything is known to be lost, all deposits go together, by time. A backup does the same to its own layout, history and record.

The difficulty is that a lost edit can come back, from a copy that never heard that it was saved. Layouts then depend on which came first.

| option | against it |
|---|---|
| An empty edit in the lost one's place | A client could name a colleague's next edit, and so make that colleague fork |
| Rewriting the names to something that never exists | Its author would take the new bytes for a clone's, and two servers could rewrite differently |
| A branch of such edits | A server holds no layout on that thread, and unrelated edits would wait for a person |
| **The release raises a doubt** | One audit at each server |

Only the last was built. Until the orphan is settled the audit is open, and takes the trailing copy's order. Afterwards the lost edit is overdue, and every layout takes it last.

**Tests.** Those of `scenarios/deposits.rs` that lose a site, and `the_last_sites_backup_has_the_edits_that_it_saved_unseen`.

**Cost.** That audit, and a `sync` waits for it. The inbox cannot name or restore the lost shape, since no server ever had it.
The author of a returning edit may apply the orphan to its own shape, and reloads at the next comparison of digests.

## What a tester then found

- **11 of 17 backups of a quiet layout still lacked the edit** (`depot2-backup-of-a-quiet-layout-omits-deposits`). After a failed `sync`, the settled layout was given no time, and yet could come within the timer's tick. It is no longer asked for.
- **26,800 of an import's 40,000 shapes showed** (`depot2-backup-shows-part-of-an-import`), since its first loads were lost. This fix caused that. A copy now deposits nothing from behind a curtain, and its later edits wait too.
- **A scenario failed once in the full run.** An inquiry that began before the second deposit released the first alone, and the test had passed only when both fell into one cut. Deposits now wait until all that lack something are complete, and the test demands that there is no orphan.
- **Orphans were lost untold** if the lost edit was sent again. That is [mended](a-removal-that-came-first.md).

## Two seeds

Depositing no import at all stopped a cut-off folder from saving, though it held the whole of its import (seed 100,000,357). Only the rest of one that was begun elsewhere now waits.

In seed 2,000,003,413 two clones deposited edits under the same numbers. One's stored copy then took the other's from the feed, and a copy of that folder opened offline without its own.
That is [mended](unseen-edits-behind-a-twins.md).
