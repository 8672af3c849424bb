# Work that was lost while somebody was away

| | |
|---|---|
| found by | The project itself, and the model testers `record` and `page` |
| how it showed | Saved work that was deleted or overwritten unseen while its author had no tab open went untold. So did a winner whose site caught up by a patch, and the author of a belated edit whose client had been killed. A tab said that a shape was deleted when it had yet to arrive. |
| cause | Only an edit says what its author had seen, and a snapshot or a patch has no edits. A later tab guessed from the time of its last contact, and a client's folder kept nothing of saved edits. |
| fix | Whenever a layout applies an edit or merges a patch, it lists the writes, constraints and checks that go unnamed. That takes no solving. A server sends the list with its snapshots and patches, and keeps it in checkpoints. A folder keeps the same keepsake as a tab. |
| test | `restoring.rs` and `losses.rs` in the editor, and `a_later_run_hears_once_of_saved_work_that_was_deleted_unseen` |
| cost | Up to 1 MiB in each layout, snapshot and patch, before compression. A second look-up for each write that is merged. Snapshot format 3. A folder has one more `fsync` each time its journal is rewritten. |

The list depends on the order of arrival, so it is in no digest, release or backup. Making it canonical would have taken either no bound or a place in rulings.
Keeping it in the history would have left out native clients, which do not read that. A fork's mend starts it afresh.

The first version failed a chaos run with a false `overwrote`: a copy that opened with unsaved edits took the whole list for news. An earlier copy's edit now takes the blame only if the list names it.

A value that is moved by way of a constraint is not listed, since a server would have to solve after each edit. [A list of names](work-that-had-yet-to-arrive.md) covers those. A client with no folder leaves nothing that a later run could know it by.

## Saved edits that were listed as unconfirmed

A killed tab's store can hold a saved edit and lack the later ones. If what that edit made had been removed since, nothing showed that it was not a clone's.
The same list now has the newest 4,096 removed identities, one for each edit. Clones share no identity, so one of those proves the edit. An older edit is still handed back.
Waiting for the store before sending would also have done it, but a stalled store would then stop all saving. The test in `sending.test.ts` expected the list, and now forbids it.

## Verdicts inside a patch

A copy recovered only its own. It now compares where every definition stood before and after a patch or a snapshot, which replaces two special cases for rejections after a fork.
Simulator seed 5037 then reported one twice: the copy had forgotten a retired writer that an older snapshot still listed. A retired writer's edits now count as seen.
