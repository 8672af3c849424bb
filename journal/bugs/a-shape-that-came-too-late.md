# A clone's shape that came too late

**Found by** a reviewing model, from the docs' exception.

**How it showed.** A clone's saved new shape was taken for a repeat of a deleted one, if it was older than the stored past and 16,000 other creations had been settled since its twin's edit.

**Cause.** The trailing copy forgot makers by count alone, in the middle of a cut. One cut settles a whole partition, with the two sides anywhere in it.

**Fix.** It forgets only at the end of a cut that has waited for every site. A side is saved only by a server that has yet to see the other, so it is in that cut or the next.

**Test.** `a_twins_shape_from_before_the_stored_past_is_kept_however_much_one_cut_makes_before_it`. The test beside it now takes two cuts to forget, so that it still reaches the volumes.

**Cost.** 16 bytes, in memory and in checkpoints, for each making edit of a long cut, until 16,000 more have been settled.

**Not done.** Remembering every maker for ever needs no argument about cuts, but would take up to 40 MB for a full layout and grow without end.
