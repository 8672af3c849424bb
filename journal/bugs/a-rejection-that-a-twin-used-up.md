# A rejection that a twin used up

**Found by** the simulator, in seed 2740006415.

**How it showed.** After a fork, the arbiter rejected one definition again four times a second for ever, so the consensus log never emptied. Had the definition fitted, it would have been enforced though its author had been told that it was rejected.

**Cause.** Two clones' edits had the same microsecond, and one had a definition that was rejected. The trailing copy settled the other first, took the rejection for one that had come too late, and let go of it.
It then settled the definition as accepted, and layouts that were rebuilt from it had it too. The arbiter rejected it as a misfit, and each layout ignored that, since it had the first rejection on record.

**Fix.** The trailing copy keeps a rejection that it has not applied for as long as it could tell a twin's edit of that time from one that is sent again. A layout that has a constraint drops it at a rejection, whatever it has on record.

**Tests.** `a_rejected_definition_stays_out_though_its_twin_of_the_same_time_is_settled_between_its_verdict_and_it`, and the next. The seed fails at `f1900709`, and passes there with this fix.

**Cost.** After a fork, a rejection whose edit never comes is noted in each chapter of the annals until its writer's edits are forgotten.
