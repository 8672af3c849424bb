# Publishing overrode newer work

**Found by** testers, with `clients-publish-overrides-colleague-unasked` and in Chromium.

**How it showed.** Unasked, publishing replaced a newer value of a shape that the branch had made, moved a value that had since been typed and
tied, and brought back a tie that had been removed. A gap that was changed on both sides could not be published at all.

**Cause.** The branch had its own test for clashes, which looked only at the values that steps wrote to live shapes.

**Fix.** Publishing goes to the one judge, which sees the whole result. A branch only says what its steps took for granted: the value
that each write replaced, the ties that it found, and, for ripples, which live edits the author of its first step had. A tie
that has the old one's id and shapes is taken for it, and asked about.

A table of writers in every step would be exact, but takes some 10 KB a step with 500 people at work. A bare time misses what an offline
author had not seen. So only a first step has the table. An edit that is shelved no longer takes for granted what was written after it.

**Test.** `crates/branch/tests/branches/clashes.rs`, and "a tie that is turned or changed on a branch clashes with work on it".

**Cost.** More questions: a follower that was typed after the first step is asked about, even if a later step had seen that.
