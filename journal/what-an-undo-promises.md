# What an undo promises

**Found by** the seeded test of undo, in 10 of 180,000 seeds, and by the same test once it had been made stricter. A model read the traces.

Earlier fixes let the winner guess more, and gave false notices. Most of these have the edit say more, so that there is less to guess.

| what happened | fix |
|---|---|
| An offline undo moved a value that a colleague had typed and then tied. Only the undoer heard. The test had an exemption for this. | A drag cannot name its followers, which may be 40,000. But an undo is rehearsed, and moves none that it can see. It now says so with one `Saw`, and a follower that it moves all the same is lost. |
| A false notice, just after a new constraint. | The receiver suspected every attribute of the constraint's shapes, and the author names only its terms. Both now take the terms. |
| A write fell to another part of its own edit, by way of an unseen constraint. | An edit names its own writes that do not show, so the receiver can suspect the rest. |
| A write fell to its author's later edit, by way of an older edit of the winner's. | If no edit has named it, its author did not see it go, and any own edit on the way counts. |
| An edit named a write that had ceased to show for its author, and had come back for the other. | Such a name now says that the value was left alone. |
| A shape came back with a typed follower as a first value, which nobody watches. | Undo makes the shape, and a second edit writes its typed values and ties it. |
| A colleague's removal kept a value that somebody had once typed. | It is claimed at once, edits name their writer's own keeps, and undo leaves it alone. |
| A late write was dropped when its author moved it, and then came back. | It is remembered for its return. |
| False notices about a keep that a write or a removal had taken over. | The claim ends with the keep, and a removal names the keep that it replaces. |
| A stale undo wrote back a value that its author had since replaced, and each took it for the other's. | Its author claims it again, if the undo names their write. |
| A false notice to whoever moved a follower just after its tie had arrived. | An own edit ends the suspicion. |

**Tests.** `both_hear_when_an_offline_undo_moves_a_value_that_follows_it`, and the seeds in `no_undo_removes_the_others_work_without_both_being_told`.

**Cost.** About 10 bytes on each undo, and a few on an edit that moves its writer's own keep. A colleague's undo takes a solve of its own and a look at every claim.
An edit that arrives after a later own undo has its whole group searched, within the 20,000 values allowed between two reviews. Undo is blocked a little more often.

## The test

It no longer forgets work that a gesture brings back, and has no exemption for followers. Three things that it took for faults were its own, and are corrected:
a constraint that gives a deleted shape's value to a namesake, a notice that names a double of the shape, and a constraint that two people have made again under one id.

The exemption for work that the undoer had knowingly replaced is narrower. Any redo, and any unseen wipe, of such work was let through. Now its author must hear of an unseen wipe. What is left cannot go:

- A redo may replace it again in plain sight. That is what the gesture did, and the value is older than the gesture, not later. Without this, 13% of seeds fail, and no gesture that replaced a colleague's value could be redone.
- The undoer need not hear a second time, and a value that their own undo wrote back is their own.

## Results

| test | seeds | fail |
|---|---|---|
| as it was before this change | 30,000,000 to 30,179,999 | 3, and none is a false notice. Of the three blocks of 60,000, the second passes |
| the stricter one | 29,000,000 to 29,179,999 | 6, and none is a false notice |

Neither range played a part in the work. About 1.7 million earlier seeds did: each run showed a few new causes, and took two minutes on eight cores.

**Left open, and [fixed later](bugs/an-undo-on-no-path.md).** The stricter test did not pass 60,000 fresh seeds reliably. Ten seeds were kept. In most, the undo only removes a constraint, and so is on no path to the value afterwards:
the loser hears, and the undoer does not. Blaming any removal in the same group would also blame the undoer for each follower that a colleague's late drag takes along, and was not tried.
In some others, such as 22087996, 23002092, 28127049 and 29103433, the undoer's own step gave an attribute a number that the colleague had typed long before. Taking that step back is right, but the test no longer lets it through.
