# A release went ahead after a belated edit

**Found by** a model that read the journal, which admitted it.

**How it showed.** A laptop moved A while the office untied B from it. The laptop came back from beyond the reach, so B stayed at 50 where priority order gives 150. Only the laptop was told, and a release had no problem.

**Cause.** [Some reach must exist](../limits-that-no-fix-removes.md#an-edit-from-beyond-the-reach), and no exact list of the misplaced shapes can. That had been taken for a reason to list none.

**Fix.** The layout notes the time of each cut's earliest belated edit. A value that still shows what a removal has left since then is a `belated` problem. Setting it again ends that. From level 9 the settled layout has the note at the cut itself, so no release can slip in before the ruling.

| option | outcome |
|---|---|
| A post that the arbiter writes | A release can come between the cut and the post |
| One problem for the whole layout | Stops every block's release, also where nothing was ever untied, and nothing ends it |
| **One for each value that may be off** | Chosen. A part has only its own, and a layout with no such removal has none |

**Test.** `a_value_that_may_have_missed_an_edit_from_beyond_the_reach_stops_a_release_until_it_is_set_again`.

**Cost.** Most such problems are false alarms, and a busy yard can get many at once: `--accept-listed` takes them all. They lapse after 30 days, with the word for the author. A shape that only follows such a value is not listed.
