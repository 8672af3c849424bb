# No digest had the noted ranks

**Found by** a model that read the journal, which admitted it. No run showed it.

**How it would show.** Two layouts that differed only in the order that was noted along a pipe had equal digests, and listed different problems. The audit after a fork compares by the digest, so it would have left such a live layout as it was.

**Cause.** The digest leaves the ranks out, so that a stored layout keeps its digest once a server has given it those.

**Fix.** The ranks have a digest of their own. The audit, the checkup, `loft status` and the simulator compare it too.

**Test.** `seeds_that_differ_in_one_record_or_one_noted_rank_do_not_mix`, and `an_audit_sees_a_noted_rank_that_differs`.

**Cost.** One more pass over the further attributes for each such comparison. A copy's own check of the whole digest still leaves ranks out. Its checks of slices have them, and it reloads when its server has been repaired.
