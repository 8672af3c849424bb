# A namesake that arrived

**Found by** the model tester `t-edit`. Two cut-off sites had each made a shape with one id, and at the heal the earlier took it.

| how it showed | what held the id | fix |
|---|---|---|
| The rest of a drag moved the colleague's shape, as it did when the dragged one was deleted. | The drag's attributes | They hold identities. |
| Undo put a deleted valve on the colleague's pipe, and would not take back an import. | Steps, which were rewritten only when [an own edit](an-undo-that-went-to-a-namesake.md) passed an id on | Each notes what its ids stand for. If one that is about to be used has strayed, all are rewritten. |
| **Replace** on a rejection's card tied the colleague's shape. | The equation as it was typed | It is kept with its shapes' identities. |
| **Bring it back** tied a tag to the colleague's shape. | The entry in the list of lost work | It has its neighbours' identities, which count for as long as they are there. |
| Two changed one gap, and the loser's card named no rival. | The verdict, from before the loser's id passed to that rival | A derived id is looked up by the identity in it. |

Steps still hold by its id what is gone, since it may be brought back. Another shape with that id is known to be a namesake if it is older than the shape, or than a colleague's deletion of it, or if the step had seen it.

**Still open,** each with a test that is expected to fail. A namesake that is newer, and arrives after the step's own shape has gone, looks just like that shape brought back by a colleague, and is taken for it.
An entry's neighbours are noted when it is listed, so a namesake that arrives between the deletion and the listing is taken for the neighbour. A client's `restore` has only ids.
Mending that takes identities in the servers' list of deleted shapes, and was not tried.

**Cost.** A step takes more memory for each shape and constraint that it names, and a drag looks each up at every move.

**Tests.** `crates/editor/tests/editing/namesakes.rs`.
