# Branches of edits that were set aside

**Found by** a tester, and the known issues.

**How it showed.** Such edits were sent though their branch had been discarded. Their branch could also stay after they were sent.

**Cause.** The branch only shows the edits, which wait in a journal. The run that sent them looked for it once, and it may come later, from another site.

**Fix.** A discard is refused. Honouring it cannot be made true: some of the edits may be saved out of sight, and a later run sends the
rest before it has a layout to look at. `--abandoned` frees the room when the copy is gone. A branch whose edits are live is not
listed, and their copy ends it whenever it comes.

**Test.** `their_branch_cannot_be_discarded_and_ends_even_if_it_comes_after_they_are_sent`.

**Cost.** Unwanted edits must be taken back once they are sent.
