# Who won, and when an entry is over

An outside checker ran three users through 500 random scenes on real processes, and judged the inboxes from what each user saw before and after each edit.
Every one of 579 lost writes and 95 lost constraints was in its loser's inbox, and nothing else was. But in 5 of them no colleague was told.

## The winner

If the loser's own wish held the attribute, the winner was the newest constraint that stood behind it. That missed three cases: the loser had a newer constraint on the way, a colleague's
write was another term of a sum, or a constraint on the way had been removed. Now writes count too, and a colleague's op comes before the loser's own.

| for a removed constraint | |
|---|---|
| name the remover | wrong when a third person removes it, and silent when the loser does |
| walk upstream at each removal | exact, but a step for each link of a dragged chain, at every removal and again in every replay |
| **note each removed constraint's inputs, and walk only for a loss** | a few words for each removal, dropped at the end of the cut |

Only the last was built. A replay hands its notes over, so an overdue edit gets the same answer. The walk reads the flow as it is at the end of the cut: if a later write in that cut has turned the
flow round behind the removal, the colleague's constraint is not found. The first version then blamed the removed constraint's author, who had done nothing. Now that constraint counts
only if nothing behind it is newer than its removal, and the remover is named.

## Closing

Three callers each added closings to a restoration, and only if all of it fitted. The `restore` edit in an event had none. Such an entry was hidden while its value showed, so it looked closed, and
came back as lost at the next ordinary edit. Now a piece knows its entry, and the restoration closes each entry whose piece it brings.

Closing an entry in settlement whenever its value shows was rejected: a value can show for one cut only, so the result would depend on the cuts.

## What stays

Two people write one value at once. Both show and one is the source, so the next edit names only that one, and the other is called lost. The same edits arise when the second writer
never saw the first and went on alone, unless names say what their author saw as well as what it displaced.
