# Deposits behind a twin's edits

**Found by** [a sweep](a-sweep-with-the-new-dice.md), in three seeds that failed `Order`. Each had a copy that had deposited edits, and a node with a twin's edits under the same numbers. No edit was lost, and the checker was right in all three.

A copy refused a *snapshot* that would hide its deposits, up to four times. The seeds found three ways round that, and reading the code two more.

| seed | how it showed | cause | fix |
|---|---|---|---|
| 2300310520 | A running copy lost two shapes | A *patch* came. Its maker had the twin's later edit, so it seemed to have seen those shapes and deleted them. The copy merged it, and only then asked whether its own edits were in it | It asks first, and reloads in place of merging |
| none | The same, in a run that was parting from a twin | That run does not reload for a twin's edits | For a patch it does |
| 3999200483 | A run on a folder lost its writes to a shape that the journal had made | The refusal needed a sign of a twin, and the twin's last edit could have been the earlier run's next. The deposit was dropped as "saved and removed since" | Anything short of the print of an own edit counts as a possible twin |
| none | After 20 s of refusals, the deposits went | The limit is there since a layout may have forgotten a removal | The copy then parts from the twin, and its deposits show beside the twin's until a `sync` decides |
| 2000310155 | A folder opened offline with all four of its saved edits set aside | A refusal added the deposits' receipts to what the layout *rests on*, so that only a node with them would serve. The next edit took that into the journal, and the stored copy could never have it | What a node must have is kept apart from what edits rest on |

**Rejected.** Dropping the refusals, now that deposits show during a parting. Nothing is saved while a copy parts, and that waits for every site. A copy that refuses goes on depositing.

**Cost.** A copy whose journal has edits that another run has gone past takes a snapshot where a patch comes. It took both before.

**Tests.** `copy/tests/transcripts/deposits.rs` has one for each row. All five failed before.
