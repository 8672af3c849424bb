# A fix after an undone deletion

| | |
|---|---|
| found by | The model tester `t-name`, who was asked to break [the rule on namesakes](a-namesake-that-arrived.md) |
| how it showed | A card offered **Replace**. A colleague deleted one of its shapes and undid that. **Replace** then said that there was no such shape, and changed nothing. No release had this. |
| cause | The card held its shapes and the constraint to remove by identity, and undo makes both anew. |
| fix | A shape that the deleter has made under the same id since the deletion stands for the deleted one. A constraint stands for a removed one if it has the same id and equation, on the same shapes. |
| test | `a_fix_still_applies_once_a_colleague_has_deleted_its_shape_and_undone_that` in `crates/editor/tests/editing/namesakes.rs` |

Taking any newer shape for the deleted one, as undo does, could tie a third person's namesake. So if somebody other than the deleter brings the shape back, **Replace** is still refused, and the constraint has to be entered again. That has a test which is expected to fail.
