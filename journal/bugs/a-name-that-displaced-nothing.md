# A name that displaced nothing

**Who found it.** The model in which [the rule](../one-rule-for-lost-work.md) was chosen: 84 of 68,995 writes that ceased to show.

**How it showed.** Ana writes `A.x`. Ben defines a constraint that moves it, and that is rejected, so her value shows again. Cy, who has seen neither, overwrites it. Nobody was told. The same came of a drag through a tie that somebody had just removed.

**The cause.** A name says what its author's screen showed, and the trailing copy let go of the write for good.

**The fix.** At level 7, a colleague's name does not count if the write is still a source just after that edit, in the settled order. The write is then watched again.

- An edit on time is checked at once. That takes a solve only if it names a write that it does not overwrite.
- An overdue edit can take away the tie that a name rested on. It already causes a replay, which now judges each name in it again. We had thought that a named write could then never be forgotten. It can: one that is still a source is in the replayed layout, with its value.
- An edit that has only rejected definitions names nothing. The model's rule lacks this, and stayed silent if Cy's write was the earlier. The model had counted those notices as false, since it took the rejected definition to have displaced the write.

A writer's own names still count, but for a rejected freeze's: the plans' property test lost a value that way.

**The tests.** `a_write_that_only_a_rejected_definition_had_displaced_can_still_be_lost`, which was expected to fail with "nobody is told", and the three after it. The convergence test and the simulator judge names by `model::Names`, with the reference solver.

**Not done.** An overdue write from before a name that did not count would make it count, by the letter. But Ana has by then seen her value stand, and then go. So that notice stays, and the checkers allow one only if some cut had found the write spared.

**Wrong guesses.** We first judged an overdue edit's names in the trailing layout too. That has authors' keeps until the replay, and seed 315 gave a false notice. We also watched a thaw's writes again, which are nobody's work (seed 111).

**The cost.** An overdue edit that displaces a colleague's write by a ripple now always causes a replay. A replay decodes its edits twice, and reads each attribute once. The trailing copy keeps its newest 8 MiB of lost writes, and its checkpoint has a new format while it has any. A running copy gives no provisional notice for these losses.

**Tried and undone.** A twin's edit can be settled before its rejection, and its names then count (simulator seed 2000003533). We tried to count none where a definition's shape is already gone. That seed passed, and two others of a hundred gave notices that the rule does not call for.
