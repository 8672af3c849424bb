# A replacement that trusted an old disk

**Found by** a tester, with `stress-automatic-replacement-loses-saved-edit`.

**How it showed.** X and Y saved edits by themselves and lost power. Y started from a snapshot, and X stayed off past `replace-after`. The cluster replaced and retired X, `sync` ended without the edits, and X deleted their last copy when it returned.

**Cause.** The last step of a change took the word of any majority of the old set's members. `sync` had long taken only witnesses'. The simulator never saw it, since it left unseen rollbacks out of every run that changed servers.

**Fix.** Servers that leave are retired only on the word of a majority of witnesses, or of the whole old set. Otherwise the change still ends, and leaves them missing. They are retired when they hand over, or are written off.

| also weighed | why not |
|---|---|
| Have the change wait for witnesses | With X dead, Y never becomes one. The layout could then make no other change, at any site, until X returned |
| Let `loft cluster replace` stand for consent | It names no loss, and the planner makes the same request |

**A second case,** found while proving the first. Five servers shrink to three, and the two that leave have gone back. The two witnesses that never had the edit are then a majority, and the silent holder is not among those that leave. So a site shrinks without witnesses only once all that stay have spoken.

**Tests.** `replacing_any_server_of_that_site_gives_up_no_saved_edit` and `a_site_does_not_shrink_to_witnesses_that_never_had_a_saved_edit`, in the server's scenarios. The first takes the place of a test that demanded the loss.
The simulator now rolls disks back unseen during every kind of change. Seeds from 1,720,000,000 aim at this moment, and catch the old rule when it is planted.

**Cost.** If a server is dead for good and a neighbour restarts before it is replaced, `sync` waits until somebody runs `loft machine write-off`. No message or stored form has changed.
