# An honest resender without news

**Found by** a reader of [the journal](../an-identity-for-neither.md), where it was a cost.

**How it showed.** A copy's edit is saved on both sides of a cut, and the copy goes on at one. That server merges a patch, and is cut off again. In `a_resender_gets_news_at_a_server_that_is_cut_off_again_before_its_audit` the copy then heard nothing for the test's whole minute.

**Cause.** Each side's last edit of that writer was in a batch that the other lacked, as a clone's would be.

**Fix, in part.** The server has prints of its recent edits. If the other side's last edit is among them, that side has only a beginning of this side's edits, and the writer is not suspected.
The doubt and its audit stay, since a modified client can make two sides meet in one edit. The prints now begin with the one that ledgers carry, so nothing more is hashed or sent.

**What stays.** The side that the client left cannot tell, and no side can once it has dropped the print, after 130,000 to 260,000 edits. A patch is made after 100,000 batches, or when a log has been trimmed, so that is often so after a long cut.
It is a wait, and loses nothing. `so_does_a_resender_that_returns_to_the_side_that_it_had_left` is expected to fail.

| not built | why |
|---|---|
| The patch's sender compares, too | The request would have to carry every writer's last print |
| Keep for longer the first prints after a writer changes servers | A client may send thousands of edits again, so any bound leaves the case |
