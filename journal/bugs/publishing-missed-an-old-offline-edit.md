# Publishing missed an old offline edit

**Found by** a tester, with `judge-publish-misses-an-hour-old-offline-edit`.

**How it showed.** A value that was typed offline over an hour before a branch began, and delivered afterwards, was overridden by the branch's tie unasked.

**Cause.** Copies forget writers that are idle for an hour, so an old edit of an unknown writer counts as seen.

**Fix.** A tie notes the value of every term that it may adjust, and not only of those that it moved. Noting all that ripples would take
40,031 values for one bulkhead, so a value further off is still listed and not asked about.

**Test.** `a_tie_clashes_with_an_old_edit_that_comes_late`.

**Cost.** A few more values for each tie in a step.

## Past 2,000 runs

A branch's first step came to list the latest 2,000 writers that had work left. Any other writer's edit counted as seen if it was older than those, so a ripple into a late offline edit was still not asked about.

It now lists every writer with work left, up to 20,000, also those that its copy has forgotten. Nobody else's edit counts as seen. Past that number, the writers with least work are left out, and publishing asks about their values needlessly.
`so_it_does_however_many_runs_have_come_between` had been expected to fail, with "nothing is asked". A Bloom filter of the rest was not built, since each false match would be a silent override.

**Cost.** Up to 340 KB in a branch's first step, where it was 34 KB. That is counted, at 17 bytes a writer.
