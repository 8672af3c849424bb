# A spool that could not serve was not listed

A model tester let one leg of a U fall by 5°, so that its end dropped 514 mm. The comparison listed no spool. Nor did it when a tee rolled by 15°, or a welded check valve was reversed or became a gate valve.

**Cause.** Two spools were compared by each point's distances from four others. For a flat spool those lie in its plane, and a step of h out of that changes a distance d by only h² / 2d. The description of a part had no type and no way of flow.

**Fix.** [One rigid motion](../comparing-results.md#spools) must lay each marked point of the old spool on a like one of the new.

**Tests.** `a_spool_whose_elbow_or_tee_is_rolled_is_made_again`, `a_spool_whose_end_is_cut_askew_another_way_is_made_again`, and the seeds of `a_spool_that_is_not_listed_fits_where_the_new_one_goes`.

**Cost.** A spool whose system or whose valve's tag changes is now listed, since its sheet says those.
