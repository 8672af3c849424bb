# The busier author won on a branch

**Found by** a tester, with `clients-branch-earlier-write-beats-later`.

**How it showed.** A write made 2 s later lost, and nobody was told. So did a write to a shape that a colleague had deleted on the branch.

**Cause.** A step was dated 1 µs after the latest that its author had seen, so the count of steps decided. Nothing said what a step had seen.

**Fix.** A step has the time that a live edit would have, and a drag that of its last frame. It notes which steps its author had.
Laying it then shows which unseen work ceases to show, by a ripple too. That is a notice for its author's copy, and a question at publishing.

| what a step could note | outcome |
|---|---|
| every writer's last step | Each step through the API has its own writer, so 1,000 steps would list 500,000. |
| the steps that no other had seen | An undo removes a step, and breaks the chain. |
| the value that each write replaced in the view | A drop writes followers that the drag has moved already, and ripples are missed. |
| **the last step of 16 writers, and a sum of all** | Exact for those 16. Older steps count as seen only if the sum agrees, so an error is a needless question. |

Steps of 0.4.0 keep their names, and so their order, and count as having seen all before them. That release passes over the new fields.

**Test.** `the_later_write_wins_however_busy_the_other_author_was` and its neighbours; `the_loser_of_two_writes_on_a_branch_is_told_and_can_restore_it`.

**Cost.** Up to 16 stamps in each step. The notice is no entry of the inbox: a loser hears when a copy of theirs is next on the branch.
