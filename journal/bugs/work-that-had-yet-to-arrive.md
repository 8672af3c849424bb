# Work that had yet to arrive

**Found by** the model testers `away` and `together`, and by the project itself. Each is about what a later tab or run hears of an earlier one's work.

| how it showed | cause | fix |
|---|---|---|
| An author who reopened at a site that lacked her saved write never heard that it was replaced. Nor did a deleter or a winner hear what they had wiped. | A keepsake was judged once, against the layout that the copy opened with. | What the layout lacks is awaited, in later keepsakes too. The keepsake is judged again whenever an earlier copy's edit, a patch or a snapshot arrives. |
| A value that was moved by way of a constraint was not told to its absent author, or was called lost though its mover had seen it. | Servers do not solve after each edit, so they cannot list such values, and the copy guessed from times. | Servers list the opposite: the writes that edits have named. One that has moved and has no name was moved unseen. |
| The absent winner of such a value heard nothing. | Nothing said which writes the earlier copy had seen. | The keepsake has its table of writers. |
| After a restart, a value that an unsaved edit had moved in plain sight was called lost. A new test of the above found it. | The first snapshot was searched as if the copy had seen nothing. | It is not searched, and a named write never counts. |
| A constraint that was rejected while no tab was open went without a word. | Verdicts are reported as they arrive, and a first snapshot has no arrivals. | A copy reports its forerunners' rejections, but for those that a keepsake lists. |
| A restored definition that had been removed got no verdict from a snapshot. | A clone of the folder might have had a rejection, and so cleared it. | Only its writer's next edit clears one. The copy asks how far that writer has got, and is silent only if it has gone on in another copy, which then has the verdict. |
| **Bring it back** was missing for saved work, and a rejection's card had no equation or shape. | Shapes were noted only for unsaved edits, and only the list of losses read the notes. | The keepsake has the shapes of the newest work, with their constraints. |

**Tests.** `restoring.rs` in the editor, `journal.rs` in the copy's transcripts, and `losses.test.ts`.

**Cost.** Up to 32,768 names in each layout, snapshot and patch, at 9 bytes each before compression. A live snapshot always has format 3. A keepsake has up to 1,000 more requests.
A copy that has inherited looks once at every attribute, and again after each arrival of awaited work.

**Wrong guesses.** I first thought that a winner could use the names too. But an edit does not name a write that only follows, so each moved follower would have been a loss.
A list that starts afresh, as after a restore, would have made every older move look unseen, so it says from when it is whole. Older writes are still judged by the guess.

**Limits.** A copy cannot tell a write that has yet to arrive from one by a retired writer, so it awaits both until 1,000 newer ones push them out.
A winner who edits at the lagging site and reopens once more needs [the older table of writers too](a-winner-who-reopened-twice.md). The tester's script for the first row passes on real processes.
