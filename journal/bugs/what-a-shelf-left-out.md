# What a branch of shelved edits left out

A backup keeps `unseen` edits [on a branch](a-backup-with-a-hole.md), as a copy does with those that are handed back. The first fault was a known issue. A tester found the rest, with `ledger-publishing-unseen-…` and `ledger-unseen-restore-is-made-twice-after-a-backup`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A freeze or thaw was in no backup | A step has neither | A thaw moves nothing, so the backup applies it. A step lists freezes, and publishing makes them last | `a_shelved_freeze_is_made_…`, `the_last_sites_backup_has_…` |
| Publishing overrode a colleague's newer work unasked | The step claimed to have seen all up to its last edit | It has seen only what it displaces, and all from before its first edit and the backup's last cut | `shelved_edits_ask_about_…` |
| 13,200 of an import's 40,000 shapes were published | Shelving knew nothing of curtains | An import without its last edit is left out, and so is every curtain | `all_of_a_large_import_is_shelved_or_none` |
| A restored shape was restored twice | Its origin is a hidden attribute, which was dropped | It keeps its origin | `a_shelved_shape_that_was_brought_back_…` |

The four tests of the branch crate failed first.

**Rejected.** Applying a freeze to the backup's layout: its pins would show values without the edits that set them, and its new shapes would count as deleted. A new kind of part for it, which 0.4.0 could not read. That ignores a new field.

**Cost.** The freeze is the publisher's, and pins the values of that moment. Publishing may ask about work that the author had seen after all.
