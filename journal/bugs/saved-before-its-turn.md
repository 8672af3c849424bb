# Saved before its turn

**Found by** the simulator, in 2 of 60,000 seeds without forks. The fault was the check's.

**Cause.** A folder can hold one run's unsent edits ahead of a later run's saved ones. The copy knows that those are saved, and does not apply them again, but reports edits in
order. `applied_once` took every edit that had yet to be reported for one that the copy would apply.

**Fix.** The check asks the copy which edits it already takes for saved. It holds those to the rule for acknowledged edits, which is a check that they did not have at that point, and
the rest to `applied_once` as before. Seed 2500006649, whose message is the same, still failed afterwards.

**Test.** `a_saved_edit_behind_another_runs_unsent_one_…` in `crates/copy/tests/transcripts/journal.rs` makes such a folder with no seed. It shows what the check rests on: the copy names that edit, and does not apply it again.
