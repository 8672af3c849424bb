# Which shape came back

| | |
|---|---|
| found by | The model testers `t-edit`, `t-name` and `t-web`. [Two](a-namesake-that-arrived.md) [entries](a-fix-after-an-undone-deletion.md) had left it open. |
| how it showed | Undo, **Bring it back** and a `restore` tied a shape to a namesake of its neighbour. **Restore mine** wrote to a namesake of a deleted shape. A card's **Replace** moved an unrelated shape that the deleter had made under the old id, and refused the right one if a third person had brought it back. |
| cause | A deleted shape's ties held their neighbours by id. And nothing said whether a new shape was a deleted one again, so each caller guessed from its age or its writer. |
| fix | The list of deleted shapes has each one's neighbours by identity, and what it has been brought back as. An edit says that it brings shapes back with a `Saw` that points before time 0. Undo and **Bring it back** name those shapes. Any other edit of a copy counts if it makes a listed shape with the same id, kind and standard values. All callers ask `Layout::shape_for`. |
| test | Six in `crates/editor/tests/editing/namesakes.rs`, which failed first. Two more there, whose names begin with `but_it_is`, show that a shape which has come back still counts. |
| cost | About 11 bytes on such an edit for each edit that had made its shapes, and a pass over the list where it is applied. A copy makes that pass for each own edit that creates shapes. Tied shapes take more room in the list. The list's layout in snapshot format 4 changes, which no release has written. |

A shape that is made again through the HTTP API, or with other values, counts as another shape. Ties to it are left out, and the user is told.

**Not chosen.** Comparing values on arrival, with no word from the author. Two sites that import one file make shapes that are alike, and a shape that comes back with its lost work is not.

**My first version** gave a step's deleted shape a free id whenever a stranger had its own. Undo then brought a deleted shape back beside a new one of that id, against the manual, and failed the seeded test among namesakes. Now only the ties are left out.

**A test changed.** `a_check_that_would_be_refused_does_not_keep_the_shape_away` had a check tried on an unrelated shape of the old id. That shape is now made as it was, but for the attribute that the check needs.

**What stays.** A shape that has dropped out of the list comes from a note, which has only ids.
