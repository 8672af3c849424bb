# The order of publishing dropped a deletion that was saved unseen

**Found by** a tester, with `ledger-unseen-deletion-is-dropped-by-the-order-of-publishing`. It is not in 0.4.0.

**How it showed.** Ann's new shape is saved `unseen`. Bob sees it at a site that is up for a while, and deletes it, also `unseen`. After a restore his branch is published, and then hers. Nothing is asked, and the shape is there.

**Cause.** A backup parts such edits by author, and a branch passes over what is that way already. So the return of a shape or a tie was dropped likewise. The removal of a colleague's tie was dropped in either order, since shelving knew only its author's edits.

**Fix.** Shelving reads the colleagues' edits too, to learn what they made. If an `unseen-…` branch would make or remove something in vain, and another does the opposite, publishing asks for that one first (`awaited.rs`).

**Weighed, not built.** One branch for such authors: where they wrote one value unaware of each other, the later would win unasked. A question about every deletion of an absent shape: it would be false whenever two people delete the same one.

**Cost.** A backup reads all its `unseen` edits once for each author. If two branches each reverse the other, both ask, and what the first leaves out must be done by hand.

**Test.** `unseen_edits_that_reverse_a_colleagues_ask_for_those_to_be_published_first`. Without the fix it finds no question.
