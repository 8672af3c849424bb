# One rule for lost work

**The problem.** Each copy inferred losses from its own merged layout. Every way of missing an edit (a snapshot, a patch, a closed tab) had grown a bounded list, and every false
notice a refinement: 4,400 lines, and 13 known issues. It also stopped the main job. A write was *late* if it was older than the copy's newest own edit, so all of a lagging
editor's backlog was, and each late edit was solved alone. Lag fed itself.

**The rule** is in [the manual](../docs/lost-work.md). It was chosen in a model of three people, six attributes and 20,000 runs, in which 68,995 last writes ceased to show:

| a write is lost if | silent, though nobody chose to displace it | told, though its author had moved it | silent, where somebody chose to but another edit did it |
|---|--:|--:|--:|
| the edit that took it had not seen it, by vectors | 4,309 | 4,991 | 207 |
| **no edit named it** | 0 | 0 | 572 |
| the same, but a rejected definition's names lapse | 0 | 1,694 | 118 |
| the same, but a name lapses if the write is a source at the cut | 0 | 273 | 253 |

Each refinement brings false notices back, so none was made.

## What the model did not show

- **An edit must name its own writes.** The model had one write to an edit. A move of 25 linked shapes has 25, of which one is a source. The other 24 show, and no later edit would ever name
  them, so the next move of the group would have lost them all. Sources are written last, so the rest are one run of 4 bytes.
- **Old edits need telling from new ones.** The old names were seven bits of a hash, and left out those followers. A date would not do, since a laptop brings old edits at any time. So every new edit has
  a list, even an empty one. That costs a drag's step 2 bytes.
- **A name can be settled before its write,** since a server waits only for the edits whose shapes an edit uses. Making it wait for named ones too would put lost work on the path of saving. Such names are held instead.
- **The trailing copy knows writers, and the rule speaks of users.** Keeping every lost write until it closed would grow for ever. It keeps one mark for each attribute that has had a loss, and
  says who writes there next. The record knows whether that is the same user.
- **A definition that is rejected as `missing` is skipped,** so it never meets the deletion that doomed it. It is held until that comes, so that the deleter is told too.

Names are whole priorities, and not ages. That is about 5 bytes more in the one step that takes over, and an edit that is repeated with another time keeps them as they are.

## Finding the writes that no longer show

| at each cut | 100,000 open | 500,000 open |
|---|--:|--:|
| read them all, by remembered handles | 10 ms | 61 ms |
| read those that the solver's log of changes points to | 0.002 ms | 0.002 ms |

We had guessed a few milliseconds for the first. Each read is several cache misses, and there are four cuts a second. The second files each open write under the body that it moves with, as the
editor's index does with outlines, so a drag of 40,000 values costs only the open writes among them. Debug builds check it against the first at every cut.

With ten cuts a second, the watch takes the trailing copy from 30 to 36 ms a second on generated traffic, and from 2 to 7 under a long locked chain. Deleting 6,000 linked shapes takes its cut 400 ms and
not 106, nearly all to write equations for graves. Every copy and server used to do that.

## What the tests found

A plain statement of the rule, over the set of edits and the reference solver's result, disagreed with the first version in three seeds of 2,300. There were two causes, both in an edit that goes on to delete
the shape: a write in it did not end its writer's earlier loss, and a check in it was called lost although the edit named it.

Counting allocations found the old cost coming back. A running copy traced each write that a lock kept out, link by link, to name the winner: 3.9 MB allocated against a watcher's 1.5. It now leaves
that to the record, which traces each link once a cut.

## Measured

Milliseconds of processor time for each second of traffic, old and new by turns, three times each on a loaded machine:

| traffic | old, watching | old, editing 1 s behind | new, watching | new, editing 1 s behind |
|---|--:|--:|--:|--:|
| moves of linked selections | 40 to 47 | 461 to 640 | 27 to 42 | 38 to 56 |
| a long chain under a lock | 1.6 to 2.0 | 123 to 164 | 1.6 to 2.3 | 1.8 to 2.6 |
| bulk deletions and pastes | 43 to 64 | 66 to 74 | 12 to 14 | 13 to 15 |

The editing copy's figures include its own edits. The aim was 1.2 times the watcher's. The first row missed it, at 1.27 to 1.39, of which its own 67 edits a second are about 0.12.
Reading 400 writes at a look and not 2,000 gave 1.09 to 1.37, and 0.99 to 1.24 for merging alone. The machine's noise is larger than the margin, so that row is not shown to meet the aim in time. In counted work it does.

## What stayed

The list of the 4,096 newest removed identities lived among the lists of lost work, but serves something else: it shows a reopened copy that an edit was saved although nothing of it is left.
It takes no solve and makes no text. It is all that snapshots and patches still carry beside the state.

## The silent ones, again

We tried in the model to close the last column of the first table, by letting only a colleague's names lapse, and never an author's own. Of the 572, the write's own author had moved 488, which leaves 84.

| a colleague's name lapses | of the 84, told | told, though a knowing edit did displace it |
|---|--:|--:|
| if its definition is rejected | 61 | 265 |
| if the write is still a source after that edit, in the settled order | 84 | 0 |

The first gives four false notices for each true one. The second is exact in the model, but asks for a solve after each edit that names a write, and an overdue edit can change the answer, so a named write could never be forgotten.
Neither was built. `a_write_that_only_a_rejected_definition_had_displaced_can_still_be_lost` is expected to fail.
