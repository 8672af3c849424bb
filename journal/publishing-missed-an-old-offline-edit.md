# Publishing missed an old offline edit

**Found by** a tester, with `judge-publish-misses-an-hour-old-offline-edit`.

**How it showed.** A value that was typed offline over an hour before a branch began, and delivered afterwards, was overridden by the branch's tie unasked.

**Cause.** Copies forget writers that are idle for an hour, so an old edit of an unknown writer counts as seen.

**Fix.** A tie notes the value of every term that it may adjust, and not only of those that it moved. Noting all that ripples would take
40,031 values for one bulkhead, so a value further off is still listed and not asked about.

**Test.** `a_tie_clashes_with_an_old_edit_that_comes_late`.

**Cost.** A few more values for each tie in a step.
