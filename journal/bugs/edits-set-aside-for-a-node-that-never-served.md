# Edits that were set aside for a node that never served

**Found by** the simulator, in seed 1700000899 of 0.4.0.

**How it showed.** A stored copy opened apart without its own saved edit. It was listed as happening during a fork, but that run has none.

**Cause.** The folder was opened at a site that lacked what its journal rested on. After 10 s the copy set the journal's edits aside, to open from what that site had. Then those servers stopped serving, and it opened from its
stored copy. That had all that the edits rested on, but they stayed aside, and the last saved one was in the journal alone.

**Fix.** A copy that has a stored layout first only stops asking for what the edits rest on. It sets them aside when a node has served it.

**Test.** `nodes_that_lack_its_past_and_then_die_take_no_saved_edit_from_a_copy_that_opens_apart` read 0 for 8, with one edit aside. **Cost:** none.
