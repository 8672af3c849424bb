# A late rejection lost in a patch

**Found by** a model that read the design. It was not seen on real processes.

**Cause.** The review after a fork can reject a constraint that had been accepted. A layout that merged a patch took a rejection only for a definition that it had
no verdict on. So the constraint vanished, and its author was not told.

**Fix.** It also takes the rejection of a constraint that it still holds, and a copy reports those of its own definitions.

**Test.** `a_patch_brings_the_rejection_of_a_constraint_that_had_been_accepted` in `crates/layout/tests/unenforced.rs`. It covers the layout, and not the copy's event.
