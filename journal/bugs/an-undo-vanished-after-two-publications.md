# An undo vanished after two publications

**Found by** a tester, with `judge-late-undo-vanishes-after-a-second-publication`.

**How it showed.** A late undo did nothing if its branch had been published twice.

**Cause.** The first fix looked only at the last publication's steps.

**Fix.** Each publication also lists the earlier ones' writers.

**Test.** `an_undo_of_a_step_that_is_published_meanwhile_opens_the_branch_again`.

**Cost.** None.
