# An undo gives way in settlement

**Who found it.** Testers, in the browser: `tabs-cancelled-drag-still-reverts-a-colleague` and `tabs-giving-way-overwrites-a-newer-value`.

**How it showed.** Offline, Undo or Esc reverted a colleague's edit. [The tab's repair](undo-ran-over-an-unseen-edit.md) failed if the tab was closed or on a branch, beat newer values, and took the value from its author.

**The cause.** An undo ranks at the time when it is made, though nobody chose its values then.

| option | outcome |
|---|---|
| Rank the undo just above the write that it takes back | The usual colleague's write is earlier than the drag too, and would still lose. Patches also take a priority to say which edits a copy has |
| Have every copy cancel the write | Each attribute would have to keep the writes beneath its latest, in snapshots, patches and digests |
| Have a server make the tab's repair | It is still a new edit, with all that followed from that |
| **A correction** | Chosen. Keeps already travel, merge in any order, and have a rank of their own |

The first three were weighed from the code, and not built.

**The fix.** At level 7, an undo says for each write which edit had chosen that value. At the end of a cut, the trailing copy looks at each group that has an undo and a write that nobody has given up and that is no source. It solves the group with each value ranked where it was chosen.
A hidden write that is a source there gets a keep just above the undo. Such a keep stands for its write, so that is named, undone and explained as before. The tab's repair is deleted.

- The keep is noted in the annals and put in by a replay, just after the undo. So a later removal keeps the colleague's value, and later replays make it again.
- It needs no past. Beyond the horizon it is put in at the oldest point.
- In a sum, a keep above the undo would displace a bystander. That one is kept too.
- If an overdue edit shows that the write had been given up before the undo, the keep is withdrawn.
- Whoever undid is told only if the value that gave way was one that they had chosen in that run.

**The tests.** `giving_way.rs` in the editor's tests replaces `an_undo_gives_way_with_no_tab_to_restore_the_write`, which was expected to fail with "the undo stands". Its seeded test has three people set values, and make gestures that they take back, with edits arriving in any order, even in the middle of a drag. The settled values must be those without such gestures, and all digests equal. Two browser tests that were expected to fail now pass.

**What that test found.** A step's write that changed nothing was not undone, and went on hiding the colleague's (seed 5): an undo now writes those too. A keep for a drag's middle step outlived its cancelling (298). Withdrawing one keep uncovered an older one for the same write (727).

**The cost.** About 20 bytes for each run of an undo's values of one age. A walk of the group for each undo, and a replay when one gives way. The trailing copy remembers 131,072 such runs. The colleague's value comes back with settlement, and so not during a cut. Until the level is raised, an undo stands, and both are told.

**What it leaves.** Only values give way. An undo that deletes a shape or defines a constraint again is an ordinary edit in that part, and whoever loses by it is told.

**Withdrawn** at level 8: [an undo is an ordinary edit](../an-undo-is-an-ordinary-edit.md).
