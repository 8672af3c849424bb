# Saved because it changed nothing

**Found by** the simulator (seed 3800001033).

**How it showed.** A run on a clone's folder called an edit saved that no server had.

**Cause.** The writer had gone past the edit's number, and applying the edit would have changed nothing, so the copy took it for saved. It changed nothing because that server had
yet to mend a fork, and lacked the shape. The first guess was that the shape had never been saved. It had. Earlier fixes had fenced this inference in three times.

**Fix.** The inference is gone, with `may_be_old`, `is_moot` and `unshown`. An edit is saved if the layout shows it or a later one, if the servers' last edit has the print of
one of those, or if the journal skips a later one, which its run had heard was saved. Any other is handed back. The print now counts even where a colleague's fork hides the edit.

**Cost.** An old copy of a folder hands back the last edits that have been overwritten since, and `loft client` then exits with 1. A run on the folder itself does not, since it stores each edit before it sends it.

A tab sends before it stores, so one that is closed during a drag often leaves steps that it cannot prove. It does not list those whose every value has been replaced, or whose
shape is among the latest 4,096 removals. It can list a step on a shape whose deletion is not among them.

**Not done.** Servers could look a print up, but they keep those for seconds, and a tab returns after days.

**Tests.** `a_folders_write_that_seems_to_change_nothing_is_not_taken_for_saved`; `a_write_is_superseded_by_a_later_one_or_a_deletion_and_not_by_a_shape_that_never_came`.
