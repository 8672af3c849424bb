# An identity for neither

**Problem.** A modified client can give two things [one identity](bugs/two-shapes-with-one-identity.md), and no server can tell which a colleague meant. The first to come kept it, so work landed on the wrong shape,
and [the judge and the trailing copy could disagree](bugs/a-forkers-definition-without-a-verdict.md) on which was first. Renaming both had been turned down because the colleague's edit is then lost.
But a loss that is told and can be brought back is what any unseen deletion costs, and a wrong landing is silent.

**Rule.** Overlapping claims are both vacated, and each edit moves to a place that follows from its contents. The set of places is the least one that is closed under that, so no order changes it.

| option | why not |
|---|---|
| Name every edit by its hash | It widens every priority and changes every format. Not needed |
| Rename the first in place, with the work that came before the second | That work is unambiguous, so less is lost. But what came before differs between the judge and the trailing copy, which was the fault |
| Give the renamed edits a writer of their own | Servers would refuse edits that name their shapes, since no batch has that writer |
| Have a server save the renamed edits as new ones | Everything downstream would be ordinary, but `sync` and the audit would need a further stage |
| Keep recent edits' bytes beside their prints | An import would be held twice, in memory and in each checkpoint |
| Delete the first by an edit that settlement makes up, and fetch it from the annals to apply again | Chosen. The replay, the graves and the lost work all take it for an overdue deletion, and needed no change |

The judge's understudy reads the same volumes, and only when two edits that make something have one writer and time.

**What I had wrong.**

- I first applied only the edit that came first before vacating. A colleague who had seen the second then had no grave to bring back. Both are now applied and deleted.
- A ruling's entry for an edit's first block stood for every edit of that priority, so it would have accepted the moved definitions too. New rulings name that block by its second part.
- Any overdue edit of a fork without a start was renumbered, though it made nothing and met nothing. Once lost work went by the priority of the write, 2 seeds of 1,000 lost their notices to that. It now moves only if another is in its way.

**What stayed,** until [level 8](what-cannot-move.md). If the first edit has left the annals, it cannot be applied again, and keeps its identities. A colleague can have seen the second under them only through a server that had not had the first in all that time,
which is over two hours by default. The simulator excuses that case only where the past had filled its budget between the two. An edit that has moved 32 times is left out: that takes edits of one microsecond with millions of ops.

Three fixes were later worked through on paper, and none was built.

| option | why not |
|---|---|
| Keep edits that make something beside their prints, once the annals drop them | A client that waits longer passes any bound |
| An arbiter in doubt states no limit on the past for its cuts | It mends only two edits in one cut, and whoever kept raising doubts could fill every disk |
| Let an edit that has moved often start anywhere below the last op | That is four times the room, so edits four times as large are still left out. `edits_that_claim_one_identity_both_take_effect_however_large_they_are` shows the loss |

## A clone's own edits

A clone lost sight of its saved edits when it loaded a snapshot, or merged a patch, from a server that had its twin's side alone.

| option | why not |
|---|---|
| The copy keeps its saved edits, and applies them on top | It cannot know for how long, and would bring back what a colleague had deleted |
| The copy compares the old layout with the new | A shape that is missing may have been deleted, which is common and honest |
| No copy takes a snapshot from a server in doubt | Honest resends raise doubts too, and everybody would wait |
| A node keeps snapshots and patches from open copies of the writers that it suspects | Chosen. The server knows them already, and tells its relays |

My first version held back copies that had yet to open too. An existing scenario showed a copied folder that could not open at a cut-off server, so the hello now says whether the copy is open.
Then 3 seeds of 5,000 had a new run open a clone's folder without its saved edits. Such a run now waits if the fork is proven. If a patch has only made it suspect, it starts from what its server has, as any new client does.
Servers now mend ahead after 3 s without a cut whether or not a site is out of reach, or a held copy would wait while two servers of some site are down.

The simulator's new check found a second way, in 1 seed of 1,000: a clone's next edit had an earlier time than its twin's last, so layouts dropped it though it was saved. They now apply it, unless its identities are taken.

**Cost.** An honest writer is suspected if it worked on both sides of a partition. If its copy then needs a snapshot or a patch, it shows nothing new until the audit, and saves nothing if it had to connect again.
That is seconds, unless the logs that the audit needs are out of reach.

## Which shape the work meant

The record kept one grave for an identity, so a colleague's notice could name the wrong shape. The edit has the same bytes for either, and only its author knows.
One notice that named both would have needed a way to choose in the editor, the client, the API and `loft inbox`. An entry for each shape needs none: an op has eight priorities, which give them keys, and restoring one closes the rest.

## A new run, again

A new run was let in on any suspicion without proof, and could lack its own saved edits. Holding it always failed the scenario of an honest resender at a cut-off server, which then never opened.
It is now held unless the audit is stuck for logs that are out of reach. There a clone and an honest writer look the same, and the honest one must be able to work.

A later try held it always. Of 231 scenarios, that mended the clone's and broke only the honest resender's. A new run names an old writer only while its journal has that writer's edits, so an honest user would be shut out
until the heal, however often they started again. That is worse than a clone which starts from what its server has, as any new client does. Not tried: the patch's sender could look in its own log for the
receiver's last edit of that writer. That would tell the two apart, unless the sender has shed that part of its log, or had it by a patch too.

That idea was later worked through on paper, and not built.

- The sender can look only if its side of the writer is the longer. Otherwise the receiver must look in its own log, so there are two searches, before a patch is sent and before it is merged.
- The edit may be anywhere in the log of the whole partition. Every honest copy that changed sites during one would hold up its heal for that search, to spare a clone a stale view.
- No summary can stand in for the log. To say whether any one of *m* edits is the same as another takes about *m* bits. The prints that a server keeps would pass the scenario, but cover under 90 s at the peak.
- The new run's own journal shows only that the other twin has gone further. The twin that went further looks honest to itself, and can lack its first edits all the same.

## A notice for a write that its twin had followed

In 1 forking seed of 600, a write was called lost though its writer had a later one. Two twins' edits had both had to move, and the one with the higher place was applied first. It had named its own write, so nothing was open to show
the other that it came too late. Only overdue edits were compared with the annals, and these were in time for their cut. Now any edit is, whose writer has already been settled that far. An edit that has moved counts only in its new place.
