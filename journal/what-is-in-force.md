# What is in force

## The problem

A take-back summed the distances of a change's family: the change, and all that had taken it back, undone it or redone it. That counts what was asked for. Trials with two people showed four ways in which it is not what shows.

| history | the sum said | the block was |
|---|---|---|
| +100; a take-back; an offline nudge of 1 from +100, which wins | nothing is left | at +101 |
| +100 and +10; a take-back of each at once | the loser is done, and the winner has 100 left | at +100, with only the winner done |
| a drag, Undo, Redo; a take-back of the drag | the Redo has 100 left, since its family began with itself | back already |
| a held drag; a colleague types a place; the drag goes on | the typed move is left | where the drag put it |

All four have one cause. An edit writes places and not distances, so it reverses whatever its author had not seen, and the sum gave that to nobody.

## Options

| option | why not, or why |
|---|---|
| Ask the inbox whether the take-back's write was lost | A take-back that somebody has nudged knowingly is not lost, though an offline edit then reverses both. Entries also close |
| Put an edit's names in its step | Exact for one edit, but an outranked edit has no step, so a chain of offline nudges breaks. It needs a level, and helps no step that is stored already |
| Have a take-back state a checksum of its outset | Also a level, for what arithmetic can tell |
| Replay without the change | Costs all later edits, for every question |
| **A ledger for each value** | Chosen. It reads only what every release has stored |

## The ledger

Each move of a value **reverses** some earlier ones, and has an **own** distance: the rest. A move is in force unless one in force reversed it. What is left of a change is what the sum of own distances would lack without it.
The first plan credited each overridden distance back to its family. That goes wrong as soon as the overriding edit is itself taken back: after +100, a lost take-back, the nudge and a second take-back, taking back the nudge moved the block by 101, not 1.

What a move had not seen comes from three places.

- **A shift** has the checksum of its outset. The way back goes on until the layout has those values, for up to 64 states. At first it stopped at the change, and seed 1 of the new test showed a nudge from before the change being guessed at.
- **A take-back or an undo** is found by arithmetic: the latest state that gives its value without its target. So the way back also goes on to the older changes that later take-backs name. If no state fits, it fell short, as under a freeze, and counts as a further move of its target.
- **A later step of a gesture** has seen nothing since its last one.

A shift whose outset never showed, as after offline nudges that were outranked, is taken to start from the nearest place that did. Whatever rests on that guess is a question, also if it leaves nothing to do.

A move counts as overridden in a value only if it moved that in the same proportion as an attribute which the winner wrote. Otherwise a drag would override a colleague's width that it merely passes through.

**Cost.** Plain shifts are still passed unmeasured. Only if the first way back finds a stray shift, an interrupted gesture or a take-back that its target does not explain are they measured in a second. Values with the same course share one ledger, so a rigid block has one. This was not timed.

## The list

A change was listed by its first edit, so a held drag stood below the edit that it overrode. It now stands at its last.
For one shape that is the last edit that bears on the shape. The whole change's last edit was tried on paper: a narrow question skips steps elsewhere, so it would stop before an old step of a gesture that had gone on, and the next page would call that too new.
`next` carries the time that the change was listed at. With the change alone, the seeded test repeated rows between pages, and so would any drag that went on between them.

## Tests

`crates/activity/tests/take_back/force.rs` has each history above. In its seeded test, people nudge and take back from random earlier states, and after every edit each change must go back by just what the last author had of it.
`tests/faults/plans` holds real clusters to the rule `in-force`.
