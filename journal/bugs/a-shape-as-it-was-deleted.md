# A shape as it was deleted

| | |
|---|---|
| found by | The model testers `tab` and `t-tab` |
| how it showed | A shape was deleted while its author had no tab open. **Bring it back** gave an older number or place, or a part number that a constraint had long replaced. It was offered for only 1,000 shapes. |
| cause | The later tab had only its forerunner's note and the shape's history. Neither has what a constraint did to the shape, and the history cannot say which writes the note had. |
| fix | Every layout lists the shapes that it last deleted, with their values, constraints and checks, and servers send that list with snapshots and patches. A constraint that arrives for such a shape is added. A note is used only if the list lacks the shape, and then always with a warning. It takes no text from before a constraint's removal. |
| test | `a_shape_that_was_deleted_while_its_author_was_away_comes_back_as_it_was_deleted` and the four after it in `restoring.rs`, and `keepsakes.test.ts` |
| cost | Up to 2 MiB more in each layout, snapshot and checkpoint, before compression, and a few times that in memory. A patch has only the deletions that are new. Snapshot format 4. |

It had been thought that a server would have to solve before each deletion. It need not: the deleting edit removes the shape's constraints first, and their keeps hold the values that its author saw.

The list cannot be made only for shapes with lost work, since an offline edit arrives after the deletion. So there are two, and a shape moves to the second once work is known to have gone with it.

A tab that stayed open and got the deletion inside a snapshot or a patch had the same fault, and now uses the list too.

**Still open.** Each list holds some 7,000 plain shapes. `and_any_number_of_them` is expected to fail. No bound on memory can do better, so the rest would have to come from the history on disk, which native clients do not read.
