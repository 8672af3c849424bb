# History that went with one disk

**Found by** a reader of the checkers: once any disk had been lost, the simulator accepted any gap that all histories shared.

**The excuse is gone.** 9,100 seeds had no gap without it, even before the fix. So the rest is from reading, and from a scripted test.

**Cause.** The history gets an item when a server shows it, or reads it for settlement. A server that merges a patch, and takes over a trailing copy, does neither.
So a ruling that its arbiter alone had shown was in one history until a peer had copied that, though a majority had it in the consensus log. The same went for a batch that a patch overtook while it waited to be shown.

**Fix.** The history is given both.

**Test.** `the_history_gets_a_ruling_that_a_patch_has_skipped_from_the_consensus_log` failed with the ruling in the arbiter's history alone. The overtaken batch has no test of its own.

**Cost.** After a restart, the history may pass over some rulings that it has.

**What stays.**

- If all of a site's disks are lost just after a heal by a patch, the values are saved and the edits are not. At a site of one server that is one disk. No program could have their history without sending every edit first, and then the values would be lost too.
  `the_history_has_an_edit_whose_site_is_lost_just_after_a_patch_has_brought_it` is expected to fail.
- From reading only: a voter that is sent the consensus log's snapshot, in place of such a ruling, has it only once it has copied the arbiter's history. Keeping that log until histories are whole would let it grow for as long as any history is out of reach.
