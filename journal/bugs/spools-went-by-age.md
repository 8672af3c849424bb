# Spools went by age and by numbering

A model tester deleted a pipe and brought it back. No shape differed from the release, but a field weld had moved, and one name meant 2,922 mm in place of 5,076. A new branch renamed every later spool of its header. Flanges with the ids `1` and `2` gave two spools one name.

**Cause.** Ties went to the oldest pipe, and one that comes back is new. A name counted pieces from the last drawn fitting, with nothing to tell a count from an id.

**Fix.** [Ties go by origins](../comparing-results.md#names), a count starts again at a branch or a placed field weld, and an id that could be taken for anything else is quoted.

**Tests.** `bills_and_splits_outlast_the_upgrade_a_file_and_a_pipes_coming_back`, the seeds of `a_layouts_file_gives_its_papers`, `a_new_branch_or_field_weld_renames_no_spool_after_it`, `no_id_gives_two_spools_one_name`.

**Cost.** Some spools have other names than in 0.6.0. A pipe that came back under 0.6.0 gets its first age again at the upgrade, which can move a field weld or an elbow back, with no problem. Old releases keep theirs, and a comparison pairs the names. Two codes of 30 bits can still be equal by chance: `no_two_pipes_of_a_line_give_one_name` is expected to fail.
