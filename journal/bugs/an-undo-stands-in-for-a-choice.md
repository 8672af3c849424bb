# An undo stands in for a choice

**Who found it.** A tester, in the browser, after [giving way](an-undo-gives-way-in-settlement.md) was built. The last two rows came from reading.

**The cause.** Settlement ranked an undo's value where it was chosen, but only against open writes. It did not know what an undo had taken back, or had heard of.

**The fix.** An undo's write *stands in* for the choice that it brings back. It ranks there against every kind of wish, falls if that choice is undone, and is a loss only if that choice would be. A new op, `Undoes`, says when the step began and who has been heard from since.

| how it showed | now |
|---|---|
| Esc reverted a colleague's Undo | A choice that an undo in the group took back has no rank |
| Esc moved the leader of a colleague's new tie | A definition is a wish too, so its leader is kept. So it is if the tie has been removed since |
| An emptied attribute came back as 0 | An open write and its keep can be absent |
| An online Undo brought back a lost value | No undo gives way to what it had heard of, or to a dismissed loss |
| Whoever undid was told of a knowingly replaced value | Names show whose edits the winner had seen, at any remove |
| A colleague moved and untied a group, and Esc put half of it back | A keep is a wish too |
| A third person's value, which Esc brought back, was lost untold | Whoever undid is told |

**The tests.** One for each row in `giving_way.rs`, all seen to fail. `undoing_apart.rs` plays three editors, and judges by their screens. Before the fix, of 1,000 seeds in each of its three tests, 25 reverted an undo, 16 left a trace of a cancelled gesture, 4 lost a value untold and 4 depended on the order of arrival. Now none does.

**What it found in the fix.**

- Having seen a value is not replacing it knowingly, if the way there is a tie that one has not seen. That left 7 losses untold in 3,000 seeds. Through a tie, the value's author must have been named.
- The keep that the undo of a tie leaves came back as a rival, with the value that had been undone (seeds 2160 and 4648).
- An undo also writes followers. Once their tie had gone, such a write beat the colleague's undo of that tie (3265).
- A wrong guess: that only an undone choice needs its keep withdrawn. A replaced one is uncovered later (seed 983 of the older test).

**Not built.** Naming the exact write that each value is from costs 20 bytes a value. Looking it up in the annals would read volumes that a cut has not fetched.

**The cost.** About 10 bytes for each undo, and 20 for each colleague heard from, up to 64. The trailing copy remembers 8,192 names, 4,096 dismissals, and what 4,096 undos had heard. A group is solved twice more if an undo runs against a newer tie. No times were measured.

**What it leaves.**

- A keep that was reinstated under a tie stays when that is removed. So a few of 5,000 seeds with undone ties rest elsewhere in another order of arrival, as does one with two emptyings made apart (4710). All copies agree in any one order. Seed 4792 is expected to fail. A fix would have the replay decide giving way afresh at each removal, which was not tried.
- An undo that turns, deletes or locks is an ordinary edit, and the colleague is told. That has an expected failure too.

**Withdrawn** at level 8: [an undo is an ordinary edit](../an-undo-is-an-ordinary-edit.md).
