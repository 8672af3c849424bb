# An import that could not be withdrawn

**Found by** us, as what [an earlier fix](an-import-that-waited-for-its-site.md) left open.

**How it showed.** The only site that had a large import died after the last edit was made. `loft import` waited until it was back.

**Cause.** That edit might be saved, and would then show by itself. Nobody could abandon a curtain that only the dead site had.

**Fix.** The importer lowers and abandons an empty curtain whose texts name the first try's writer. The arbiter rejects that writer's import from then on. Once that curtain has its verdict, the first try has shown already or never will, and the importer ends or begins again.

**Not built.** Only beginning again, and letting the arbiter [reject the later for its ids](an-import-from-two-sites.md). If the second try were deleted before the site came back, the first would show.

**Test.** `one_that_was_withdrawn_before_it_arrived_claims_nothing_and_never_shows`, `an_import_whose_site_dies_after_its_last_edit_ends_at_another` and `so_does_one_whose_last_edit_has_had_time_to_be_saved`.

**Cost.** One hidden shape stays for good, as for any import that is given up. Below level 7 the importer still waits.
