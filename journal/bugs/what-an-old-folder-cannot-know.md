# What an old folder cannot know

**Found by** the models that wrote [the history's upgrade](a-history-that-claimed-too-much.md), and the model tester `upkeep`. Both were known issues.

## Rules that a history forgot

**How it showed.** A history from before 0.3.0 had forgotten a constraint's definition. A shape was deleted after the upgrade, and the history of the constraint's other
shape did not list its end.

**Fix.** A server whose history has such a past takes the rules from then that still stand out of its layout, once, as a restore without a history does. A footer
says that this has been done.

It was first done [too late](a-recall-that-came-too-late.md).

**Cost.** One pass over the layout at the first start, and a row for each shape of each old rule.

**Still open, and no fix is possible.** A rule that ended before that is in neither the history nor the layout, and nothing shows that there was none. So the answer still
says `INCOMPLETE`.

**Test.** `a_stored_history_that_forgot_a_constraint_lists_its_end`.

## A lone server's old folder

Run on real processes, [the old folder](a-lone-servers-old-folder.md) ruled alone after 6 s, saved a shape and accepted a constraint that clashed with one of the real
cluster's. When the others could reach it, it rejoined by itself. Every server had its shape, the digests were equal, and its constraint was gone.

**No fix is possible by default.** Take a server that never grew and is moved, and one that grew and is put back while cut off. Both read the same folder and the same file, and hear nothing.
The first must serve, so the second does.

| considered | why not |
|---|---|
| Wait for an administrator's word after any copy | Every folder of one server that is moved or put back would stop, though earlier releases open it. A machine's snapshot would still rule |
| Keep the newest list of nodes beside the folder | A service may write only in its folder, and a snapshot or a new machine has the old one or none |
| Hear of it from clients | The old server would first rule for any client that has the old file |

`nor_does_it_if_it_stays_cut_off` is still expected to fail.

## Why no upgrade can list the forgotten ends

Take two pasts under 0.2.0, with the same writers and times, in which A and B are made first.

| | the one | the other |
|---|---|---|
| then | Ann adds a check on A and B | Ann adds a check on B alone |
| then | the history forgets that edit, for its age or its budget, or by a restore without it | the same |
| then | Ben deletes B, and the check goes with it | the same |
| then | work goes on until the log and the annals have dropped the deletion | the same |

In the first, A's history should list the end of a check at Ben's deletion. In the second it must not. What could tell them apart?

| stored | why it is the same in both |
|---|---|
| the layouts | a check leaves nothing behind. A constraint may leave a keep, but that names no constraint, and the next removal replaces it |
| the deletion's row in the history | format 1 filed it under B alone, and found ends by the definition's rows, which it has forgotten |
| the table of writers | it has only each one's last edit |
| releases and backups | none need have been made while the check stood |
| peers | they forget by the same rule |

So any upgrade gives both the same answer. An answer that claims to be whole is wrong for one of them, and `INCOMPLETE` is the only one that is true of both.

This does not say that nothing more could be listed. Annals that still reach back before the upgrade have the ends of their few hours, and two releases show what went between them. Neither shows that there was no other, so neither removes the mark.

### A second reader's check

Somebody who had written none of this checked the table against 0.2.0. **The argument stands.**

| row | check |
|---|---|
| the layouts | Both pasts were played on 0.2.0, with a deletion that had seen the check and one that had not. The four snapshots differ only in writers, times and checksums. None has the check's id |
| the deletion's row | `Op::Delete` pushes one row, under its shape. `Op::Saw` pushes none, and names the same edit in both pasts |
| what is forgotten | A segment's remains keep only the rows of shapes' ids |
| peers | Their budgets may differ, so one may remember. The argument needs only some cluster where none does, such as a lone server |

It shows that the mark is needed. It does not show that each marked shape lacks an end: all that are as old as the forgotten edits are marked.
