# Replacing from a rejection's card stopped the tab

**Found by** a model tester, running the browser tests. No release had it. **Replace** on the card of a rejected constraint gave "The editor has stopped".

**Cause.** A relation's rejection has two keys, so its dismissal had become a batch. The card's fixes put that inside their own batch, and the undo history takes only flat ones. The editor's own tests passed a single request.

**Fix.** The dismissal is a list of requests, which each fix adds to its batch.

**Test.** "of a ring made at three sites at once, one link is rejected", in the browser.

**Cost.** None.
