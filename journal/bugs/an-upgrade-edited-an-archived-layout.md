# An upgrade edited an archived layout

**Found by** reading [the fix for idle pins](a-pin-that-outlives-its-tie.md). At level 7, the arbiter's node ended the pins whose ties 0.4.0 had removed. It did so in an archived layout too, whose digest changed.

**The cause.** Only the gate knew that a layout is archived, and a node's own edits do not pass the gate. Deleting a mending's spare shapes and restating old slopes had the same mistake.

**The fix.** All three wait until the layout is unarchived. Refusing every edit of a node there would also keep a half-made import for ever, which 0.4.0 clears up.

**Test.** `an_upgrade_ends_the_pins_that_have_lost_their_ties_but_not_while_a_layout_is_archived`. It is also the first of a node's loosening. It has no spare shapes or old slopes.

**Cost.** Such a shape stays held for up to 5 s after unarchiving.
