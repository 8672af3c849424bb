# Whose value it is

Found by the seeded test of undo, which failed 10 of 210,000 fresh seeds, beside 12 that were known.

| what happened | fix |
|---|---|
| Undos wrote one value back and forth, and the two were told in each other's roles | A value is the work of whoever wrote it first. |
| An own write replaced a late one and was then moved itself, so the winner blamed its mover | A later own write of the attribute always counts. |
| A removal's keep held a value that its author had once typed, which only they knew | The edit names that removal with a `Saw`. |
| A write arrived locked, or fell to its own author's definition, through an older own constraint | Any own edit on the way counts. |
| A colleague's keep brought a typed value back | It is claimed, if it is a source. |
| Removing a double gave up a loss that had not been reviewed | Claims are reviewed before an own deletion. |
| An exact undo moved a colleague's typed follower | The trial guards those too. |
| A redo deleted its shape, and wrote to the colleague's that took over the id | The trial has no aims on a shape that goes. |
| A shape came back with its typed values as first values, which nobody watches | Undo writes those that are sources again, in a second edit. |

**Cost.** A few bytes on some removals, one more edit when undo brings back a changed shape, and a look at every claim before a deletion.

**The test** has no exemption for remade shapes now, and demands silence while two people take turns. That caught two wrong fixes: claiming any keep with a former value,
and suspecting each of an edit's own writes. It follows work on its own shape, and on namesakes only once that is deleted, so a double cannot hide a loss. Seed 2290 is pinned again, and passes.
It no longer takes for work a value that a gesture gives again by chance, or a constraint that the other has given a new gap.

Two exemptions stay, since they are the product's rules: a redo may repeat a knowing replacement, and a value that its author has seen follow a constraint goes with it.
Without the first, 3 of 12,000 seeds failed, each about a value that had been knowingly replaced.

**Left open then,** and taken up in [what an undo promises](../what-an-undo-promises.md). Of 180,000 fresh seeds, 5 still leave somebody untold under this stricter test, and 5 give a false notice. The winner has to infer from one merged layout what the loser saw, and each rule that widened this gave false notices.
