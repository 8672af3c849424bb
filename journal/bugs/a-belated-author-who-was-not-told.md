# A belated author who was not told

**Found by** the project itself, and written into the limits.

**How it showed.** An edit that was older than the stored past was settled by the last resort. Its author heard nothing if the copy got past that ruling by a snapshot or a patch, or had been closed.

**Cause.** Word of it was in one ruling, and nowhere else.

**Fix.** The layout keeps it among the rejections, so snapshots and patches carry it, and it expires with them. A copy looks for its own writers there, and for those of earlier tabs in its keepsake, and remembers what it has passed on.
It is not removed when heard, since a patch could not tell "heard" from "not yet ruled".

A `loft client` that was killed between the save and the ruling at first left nothing that named its writer. Its folder now has a keepsake too, and on real processes the next run is told.

**Test.** `an_author_who_misses_the_ruling_is_told_once_even_in_a_later_copy`. **Cost:** about 40 bytes for each writer and cut, for 30 days. No format changed.
