# "Published" and "discarded" were half true

**Found by** a tester, with `record-publish-says-published-without-own-edit` and `record-published-branch-is-called-discarded`.

**How it showed.** Of two people who published at once, one was told "published", though their own step was not live. A branch that was published,
and discarded at a cut-off site, was called discarded.

**Cause.** Any earlier try counted as this one, whichever steps it had. Only the newest ending was read.

**Fix.** A try that is forestalled looks again, and publishes what is left, or gets 409 if it named a version. A publication and a discard
each note their steps, so both together read "published", or "published in part". A discard that syncs looks afterwards, and a tab remembers its own.

Reading showed that a discard changed the key by which tries meet, so two sites could publish one step. From level 7 only a
publication changes it. Sending discards to the arbiter would have made them exact, and impossible offline.

**Test.** `a_publication_that_another_has_forestalled_does_not_claim_steps_which_that_lacked`, `a_discard_does_not_hide_a_publication`.

**Cost.** `loft branch discard` syncs twice more.
