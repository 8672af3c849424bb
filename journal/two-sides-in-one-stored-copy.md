# Two sides in one stored copy

**The problem.** A browser's tabs add to one stored copy, which was one snapshot and the feed since. If two tabs' servers were cut off from each other, the second tab's snapshot replaced the one that the first tab's feed went on from. Offline, the browser then opened without edits that it had called saved.
[Earlier notes](bugs/own-edits-that-stay-out-of-sight.md) weigh four ways out, and [one was built and left out](bugs/two-fixes-for-unseen-edits-that-were-left-out.md).

| option | outcome |
|---|---|
| Keep the old feed, and replay it on the new snapshot | Not built. It is exact, but fails once the old side has been folded during the cut, or a stream has been sealed |
| Keep both, and open whichever has the own edits | Not built. Both may have some |
| Join whatever the new snapshot lacks | Not built. What a cluster has lost would show offline for ever |
| Let snapshots list every writer, so that a merge is exact | Not built. They would grow with the cluster's age |
| **Keep the sides, and join those with own edits when a tab opens** | Chosen |

**How it works.** A replacement puts before itself each earlier snapshot that it does not cover, with its feed. Release 0.5.0 reads only the newest, so the format is the same. A fold folds each side, and drops those that are covered.
A tab that opens joins the sides that have an edit of this browser's writers which the newest lacks, or something that its journal rests on. It stores the result as the newest snapshot, which both tabs' feeds then follow. Once every site has answered without those edits, the tab that gives up drops all sides.

**Retired writers.** A merge must tell "deleted" from "not yet seen", and a copy's snapshot leaves out retired writers. `Layout::join` fills the table in first:

- from the list of removed identities, and from what is left of each writer's work;
- a side that has all the other's rulings has had whatever those judged, and all edits of the writers that they retired.

Otherwise an edit counts as unseen. That errs only once things of over 4,096 writers have been removed, and it lasts until the first digest from a server.
`and_it_does_after_any_number_of_removals` shows it: one side deletes a shape and retires its maker, whom the other still lists. After 8,000 further removals, each of another writer's shape, it stays deleted. After 8,200 it is back.
That bound [has since gone](what-removals-leave-behind.md). To count all that is too old to tell as deleted would instead hide old offline work that only one side has saved.

**What the work found.**

- A second fault. A stretch of a stream that the snapshot did not list was dropped if it came before the snapshot's last ruling, since that stream might be sealed. So was the first batch of a quiet server on the minority's side. A stream is now taken from its first batch with an edit that is later than the whole snapshot, or that the snapshot's layout is known to lack. The first test alone missed a tab's offline edits.
- At first a side's feed could follow the newest snapshot, as any stretch does. A colleague's edit that the cluster had lost then showed for ever. The feed that is stored with a snapshot now belongs to that alone.
- After a week away, a new snapshot seems not to cover the old one, since streams have been sealed meanwhile. The node has just said that it has all of that, so the copy notes this with the snapshot.
- A wrong guess: seed 26 brought a deleted shape back, and we suspected the join. The test's server had authored the deletion itself, which puts nothing on the list of removals. Real servers apply edits.

**The tests.** `copy/tests/transcripts/sides.rs`. Its seeded test has two tabs and their colleagues create, move and delete, with retirements, folds and snapshots on both sides. An offline tab must show what the heal will give. 20,000 seeds pass.

**The cost.** Up to three more snapshots on disk, until they are covered or newer ones push them out. While there are sides, opening loads each. No times were measured.
