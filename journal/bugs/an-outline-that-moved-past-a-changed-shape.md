# An outline that moved past a changed shape

**Found by** the author of [the check before it](a-block-ordered-with-the-rest.md).

**How it showed.** A released outline grew over a tank of the next block, which had also moved by 1 mm. `bom --since` ordered the tank.

**Cause.** Any change to a shape was taken to explain why it was counted on one side only.

**Fix.** The shape is held against the other side's outline too. If it would still be counted by that, its own change explains nothing, and the difference is refused. Demanding that both outlines agree was weighed: it would refuse every block that has moved as a whole and lost one shape.

**Test.** `a_difference_is_refused_unless_a_shapes_own_change_takes_it_across_the_outline`, which failed before the fix.

**Cost.** A shape that moves into the part just as the outline grows over its old place refuses the difference.
