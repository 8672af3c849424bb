# An import tied to a namesake

**Found by** a tester, with `an-import-ties-to-a-deleted-shapes-namesake`.

**How it showed.** A tank was deleted during a large import, and a valve took its id. The import showed, and its formula followed the valve.

**Cause.** Ties to older shapes wait for the last edit, and were kept as text, with plain ids.

**Fix.** They name each older shape by its origin. So they follow one that is deleted and brought back, or that loses its id to an earlier namesake, and never a stranger.

**Test.** `it_is_not_tied_to_a_shape_that_has_taken_a_deleted_ones_id` and `it_is_tied_to_the_shape_that_it_was_rehearsed_on_though_that_has_lost_its_id`.

**Cost.** The refusal gives the deleted shape's id with its `~` suffix.
