# A nudge that passed by its checksum

**Found by** reading the journal of taking back. One unaware nudge in 65,536 was taken for a knowing one, so a take-back did not ask.

**The cause.** A shift said where its author had things in 16 bits.

**The fix.** At level 7 it has 64, under a new tag. The hash of one value can be inverted, so a shift of one attribute is never mistaken. Listing the values would be exact for all, and double a wide move.

**The test.** `an_unaware_nudge_is_asked_about_even_if_its_outset_has_the_same_checksum`, which had been expected to fail. It now has the knowing nudge as its control.

**A wrong guess.** At first it hashed only each value and its axis, as the short one does. A tester's `clones-take-back-misses-an-unaware-move-of-swapped-shapes` passed every time, since a swap has the same sum. It now hashes the shape and the attribute too.

**Cost.** Six more bytes in each shift.
