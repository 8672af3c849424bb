# Undo and Bring it back go by origin

## The problem

A shape that is deleted never returns: undo makes a new one. Undo steps and lost work held ids, so three mechanisms guessed which new shape stood for which old one.
The editor rewrote every step when an id passed to a namesake (309 lines), the layout kept a bounded graveyard of what had come back as what, and a keepsake told later tabs.
Each had a limit that a test could pass: 7,000 deletions, a neighbour that came back under a new id, a closed tab. A colleague who deleted the far end of a chain and undid
that also blocked an earlier undo for good, since their shape and its constraints looked new.

## What was chosen

A new shape carries the identity of the first of its line. Work that is put by is a list of pieces: requests, each with the shapes that its ids meant. One `Refitter`
gives them the ids of the day, for undo, Bring it back, a client's `restore`, the API and merging.

| choice | why |
|---|---|
| The origin is a hidden text | Snapshots, patches, checkpoints and digests carry it with no new format. Only the edit that makes the shape may write it, and the first write sticks, so the index never has to follow a change |
| A separate `origin` op in JSON | Every field of a `create` is an attribute, and people may well have one called `origin` |
| `V1~ORIGIN` names a line in any request | A `later` edit is plain JSON that a script sends when it likes. Derived ids had that form already, so they now also go on working once their namesake has gone |
| Layout files and the clipboard leave it out | An identity means nothing in another layout, and a paste is a new shape |
| A step holds identity and origin | The origin alone was the first plan. An edit to a double would then have been undone on the other shape |
| A double is a problem, and is merged on request | The old editor removed its own double by itself, if its tab or keepsake still knew of it. A problem is a function of the state, so anybody sees it, at any time, and it holds up a release |

Reviving the old identity was not tried: a concurrent write is dropped where it meets the dead shape and applied where it meets the revived one, so copies would part.

## Constraints have no origin

They have nowhere to hold one, and mostly need none, since no two in force say the same of the same shapes. So a piece finds its constraint by its text. Two guesses were wrong,
and the seeded test of two people found both within 2,500 seeds:

- Two checks may say the same. Undoing a deletion brought back one of them, and the next undo then removed a colleague's. So the id has to be alike too.
- "It says the same and is my own edit's" is not enough either: my undo may have brought back a colleague's that says what an earlier one of mine did.

Whether a constraint is *new* since a step needs more, because the step never touched it. Three ways were weighed.

| | |
|---|---|
| Take the ties that come back with a shape for old ones | Wrong when the colleague made the tie after the step, and no help when they only removed a constraint and undid that |
| Each step lists the ties of its group | 500 steps in a group of 40,000 would hold 160 MB |
| **One table for all steps**: each tie's print, and the last step that it was there after | The layout bounds it. It costs one walk of the group for each step, and none for a drag's later frames |

At first that walk was part of the edit. In a chain of 40,000 boxes, typing a value then took 6 to 13 ms, where it had taken 0.1 to 0.4 ms. It now runs with the search for problems,
when the page is idle. A constraint that a colleague removes in between is missed, and the undo is then only blocked.

On the same chain, in a native release build on a loaded machine, the old and new editors ran three times each, by turns:

| ms | by id | by origin |
|---|--:|--:|
| undo of a typed value | 7 to 11 | 22 to 31 |
| a later frame of a drag of 5,000 | 21 to 36 | 14 to 22 |
| its undo | 39 to 68 | 53 to 73 |
| deleting those | 197 to 252 | 124 to 162 |
| its undo | 244 to 302 | 222 to 304 |

Those had the walk still in the edit. Without it, at a higher load, typing took 0.2 ms in both, and its undo 18 to 26 ms against 10 to 14.
One run of the last row then took 1,039 ms, against at most 621.

## What a layout cannot say

If a value is as my step left it and its write is a colleague's, they either typed it too, or changed it and undid that. The first must block my undo, and the second must not.
Authoring the undo with its step's sight, and never blocking, would give the second a false notice. So a copy with an editor notes which merged edits were undos, and the undo's sight
is its step's, widened by those. If such an edit came inside a snapshot, the undo is blocked and says so.

A colleague's equal value that was outranked leaves no trace at all. The undo then goes ahead, and the rule for lost work tells both.

An undo can make a colleague's later write a follower and leave its value. With its step's sight it did not name that, and the next move gave a false notice, once in some 5,000 seeds.
The trial now finds such writes, and the undo closes them.

Esc writes back a value that a colleague typed during the drag. Their write was displaced unseen by the drag's next frame, so its entry would only be hidden while the value shows,
and would turn up at the next move. Esc therefore closes it, and the drag's own fallen writes too.

A lost value is always written on a shape that comes back, even where the grave has it already. Otherwise a merge took it for a first value, and dropped it.
