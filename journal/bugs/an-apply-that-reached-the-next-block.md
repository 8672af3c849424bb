# An apply that reached the next block

**Found by** a tester, with `again-apply-of-a-part-changes-the-next-block`.

**How it showed.** An apply from a whole release to one of `freeze = b12` deleted a run of block 13 in the sister, unasked.

**Cause.** A fix for thawed parts takes in whatever only one side has and is tied to the part. That is a guess, and an apply made it in silence.

**Fix.** The apply asks about such a shape. Leaving it out was weighed: a new valve on the block's own pipe would then not be carried.

**Test.** `a_lost_part_takes_in_a_whole_new_branch_and_what_cannot_be_placed_is_told`. Only the tester's script was seen to fail before the fix.

**Cost.** One more question, between a whole release and a part that its query no longer finds.
