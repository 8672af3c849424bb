# An undo that went to a namesake

**Found by** the seeded test of undoing and redoing everything, once it started from a layout that two people had imported under the same ids.

**How it showed.** With one user, and no notice:

- A constraint was removed, or went with its shape, and undo did not bring it back.
- A shape was changed and then deleted. The second undo wrote the old value to the other shape of that id.

A gap could not be changed either, if its constraint had a namesake: that was refused as a duplicate. So was unlocking two shapes whose locks shared an id.

**Cause.** Steps hold things by the id that they show, and an id passes to a namesake when its holder goes. Only the deleting step allowed for that, and only for its shapes.

**Fix.** When an own edit passes on the id of a shape, a constraint or a check, every step is rewritten. The heir gets the id that it now shows, and what has gone gets a free one.
A changed gap takes a free id too, and locks are removed newest first.

**My first version** rewrote every step alike. A step from before the namesake arrived meant its author's own shape by that id, and was then sent to the colleague's. Such a step is now left as it is.

**What stays.** What comes back cannot have its old id, since the earliest holder shows it. So among namesakes the test compares exports without their ids.

**Cost.** Such an edit goes through the whole undo history once.

**Tests.** `so_they_do_among_shapes_and_constraints_that_share_ids`, and the four after it, in `crates/editor/tests/editing/history.rs`, and `locks_that_share_an_id_are_unlocked_together`.
