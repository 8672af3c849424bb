# Take-backs that still differed from a replay

A second reading of [the first fixes](four-take-backs-that-did-not-ask.md) found three cases that they missed. None asked. The tests are in `crates/activity/tests/take_back`.

## Sums

The first rule asked if a later move wrote a computed value with several sources. But the move of a source also makes a term give way: the one written longest ago, which the change may have decided.
`unasked_it_gives_what_replaying_without_a_drag_gives` let one silent case in 25 differ from a replay, and so hid that. It now lets none.

A take-back now tries it. At each later step it gives the change's surviving writes their old priorities, moves what the step wrote by a metre, and compares how far everything goes, with and without.

| rule | seeds | silent | asked | silent, and unlike the replay |
|---|--:|--:|--:|--:|
| several sources behind a written value | 600 | 394 | 206 | 6 |
| the trial | 600 | 396 | 204 | 0 |
| the trial | 6,000 | 3,981 | 2,019 | 2 |

Those two, seeds 1290 and 3570, have `A.x = B.x + B.x` and an odd A, so that B was rounded. No term has a choice there.

The first rule's test demanded a question after a colleague had moved the same term again. A replay gives the same result then, so the test now has both cases.

**Cost.** Two solves for each later step that bears on the change. If a write of the change would cease to lead, six more and a walk of the step's reach. After a change of over 64 positions, always that walk. Not timed.

## A return that lacked a colleague's move

Ann and Ben each moved a shape by 450. It was deleted, and came back at 450. That passed for Ann's move having been taken back, and her take-back had "nothing to do".
A return now counts so only if it has the value from before the change, or follows a take-back. Otherwise it is asked about.

## A tie that came back

A tie was removed, and its follower moved from 200 to 650. Taking back the removal pulled it to 200. With the tie removed once more, taking back the move put it at -250.
Other take-backs counted as plain distances. One that defines a constraint now counts as tying what it moved.
