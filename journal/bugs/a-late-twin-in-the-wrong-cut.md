# A late twin in the wrong cut

**Found by** the simulator, in seed 2750001006. The checker was wrong, and the product right.

**How it showed.** The layout at rest had a clone's saved write, and the replay lacked it.

**Cause.** Both clones' edits were belated, in two cuts, and their times were interleaved. A ruling names only a stretch of a writer's time. The checker left out of it the edits of earlier cuts, and not those of later ones.
So it replayed a write of the second clone with the first clone's cut, before its shape was made.

**Fix.** A belated edit is placed by a ruling only if that ruling's cut has it. The comparison is as exact as before.

**Test.** The seed was one, until [no seed was pinned](../dice-of-their-own.md).
