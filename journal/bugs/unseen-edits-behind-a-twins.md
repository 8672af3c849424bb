# Unseen edits behind a twin's

**Found by** the simulator, in seed 2,000,003,413. That seed was then taken out of its range, and is now back.

**How it showed.** Two clones deposited edits under the same numbers. A copy of one's folder opened offline without that one's.

**Cause.** The stored feed had the twin's edits, and a layout ignores a second edit under one number. The running copy knew which of its edits were deposited, and kept its layout. A journal does not say.

**Fix.** While a run parts from a twin, the journal's displaced edits show beside the twin's. They are not called saved for that, since a layout is examined before they go on top. Parting always ends with a snapshot, so nothing of this lasts.

**Rejected.** Leaving the twin's edits out of the stored feed, which would then be no state that a server has had. Stopping the feed before them, which helps only offline. Noting deposits in the journal, which costs a write for each and can come too late.

**Test.** `edits_that_were_saved_unseen_show_though_the_stored_feed_has_a_twins_under_their_numbers`, which found no `Own.x`.

**Cost.** A displaced edit that was never saved shows too, until it is handed back.
