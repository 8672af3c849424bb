# Deleted before the lists, or beyond them

**Found by** the model testers `lost` and `tab`. Both faults stay open, and now have tests in `restoring.rs` that are expected to fail.

| how it shows | why it stays | test |
|---|---|---|
| Saved work was deleted unseen before the upgrade to 0.3.0, and its author is not told. | An older checkpoint has no list of lost work, and an older keepsake has only the writes. Telling of every write whose shape is gone would also report each deletion that was made in plain sight. | `saved_work_that_was_deleted_before_an_upgrade_is_told` |
| Unsaved work on such a shape is listed with no **Bring it back**, if the tab left no note. | Nothing that was stored has the shape, and the tab does not know its id, by which a history is asked. | `a_shape_that_was_deleted_before_an_upgrade_can_be_brought_back` |
| A shape that has [dropped out of the list](a-shape-as-it-was-deleted.md) comes back with an older number. | A note is older than the deletion, and no history of a shape has what a constraint did to it. | `and_each_with_the_numbers_that_it_had` |
