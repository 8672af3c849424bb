# One name for life

**Found by** the simulator (seeds 2000042624, 2000054479, 2000031029 and 2000020513), and a reviewing model, which named the cause.

**How it showed.** One edit of a cloned client made two shapes. The simulator excused about 3 such cases in 1,000 fork seeds, and those four it did not.

**Cause.** A copy whose edit had been displaced by its clone's made it again under a new writer. The original could still turn up, from a server that was down or from a third
clone, and then one edit had two names. Two rounds had closed single cases of that.

**Fix.** An edit is never made again. After the same wait for a sync, the copy hands back the displaced edits and all that follow or name them, in `give_up`, which also serves
gaps in a journal and edits that name something lost. `remake`, `Edit::remade`, `Event::Remade` and the journal's renewal are gone. A copy that hears in a welcome that its
writer has gone further now draws a new one, so a restored machine that connects before it edits loses nothing. `loft client` exits with 1 after handing anything back, and a
tab keeps the list until it is dismissed.

**Tests.** `crates/copy/tests/transcripts/twins.rs`, whose expectations changed from "remade" to "unconfirmed". The simulator fails a seed for any mark that is there twice, and for
an edit that a copy with no twin hands back, unless it came from a folder or names one that did.

That last check at once failed 5 of 3,000 plain seeds. A copy took an edit that it had never sent for a sign of a twin, and handed it back although a copy of its folder had delivered it.
The print of the writer's last edit already tells the two apart, so that sign is gone. Two more showed a new, saved edit being handed back for naming something of an
edit that was, though that thing was in the layout. Only edits that were already queued can rest on one.

**Cost.** A clone's offline work comes back as a list, where it used to be saved for it.

**Not done.** A new writer for every connection and offline spell would keep most of that work. It adds a row to the servers' table for each, and the watch for lost work, undo
and two checkers all assume that a run seldom changes its writer.
