# A constraint that was taken back

| | |
|---|---|
| found by | The model tester `lost`, who was asked to break [the list of deleted shapes](a-shape-as-it-was-deleted.md) |
| how it showed | Somebody aligned V with W offline, undid that, labelled V and closed the tab. A colleague deleted V. **Bring it back** defined the undone constraint, and W moved on every copy, with no notice. A third person's rejected lock made a restore fail as a conflict. |
| cause | The list added every definition that arrived for a deleted shape to that shape's one set of ties, whoever made it, and no removal took one out. In 0.2.0 only the deleter's own notice had this fault. |
| fix | The list keeps the ties from the deletion apart from those made or removed without sight of it, with their identities. A loss replays only its own author's. A tie that was removed is not listed as lost. A copy lists its own deletions too, so the deleter's notice goes by the same rule. |
| test | `crates/editor/tests/editing/restoring/remaking.rs` |
| cost | 16 bytes more for each listed tie. The unreleased snapshot format 4 changed. |

Dropping a removed tie for everyone was my first plan. A third person's new gap is a removal and a definition, so the first author's restore would then have had no gap at all.
A second deletion removes every tie too, and must count for nothing.

A removal that meets the deletion only inside a patch is not an edit that the list sees. If the constraint was older than the cut, it comes back with the shape, as it was when deleted.

**Beside it,** two edits of one deleted shape gave two losses, and the second `restore` was refused as a duplicate, so its value stayed lost. Each now brings back all of its author's values. Merging the events would have dropped the `id` of one edit.

The same tester then found a native `restore` refused whole, when its author's lost lock clashed with one that the shape had. The page already left such parts out. The client now tries the edit first, and names what it leaves out
(`a_constraint_that_would_be_refused_does_not_keep_the_shape_away`).
