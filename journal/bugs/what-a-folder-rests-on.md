# What a folder rests on

**Found by** the model testers `folder` and `t-ops`, after a site had lost its disks or been abandoned.

| how it showed | cause | fix |
|---|---|---|
| Sound edits were handed back, behind one that touched a deleted shape. | A snapshot leaves out retired writers, so the copy took what they had made, and others had deleted, for lost. | The hello asks about such **makers**, and the node answers from its whole table. The copy then applies the very rule by which a server would refuse. |
| `T.x := S.depth + 10` was saved, and read 0 from a `depth` that was lost. | Only shapes and constraints were looked for. | A definition or check is handed back if it reads an attribute that neither the layout nor the edits before it have. |
| Short runs of `loft client --dir` never delivered the folder. | For want of that table, the copy first waited 10 s more for all that the edits rested on, and forgot the outcome. | That wait is gone. The check follows the sync at once. |

**What I had wrong.** Without the wait, the journal was rewritten before the check, with nothing to say that one was due. A run that ended just then left edits that every server would refuse.
The journal now keeps what they rested on until they have left it.

**Tests.** `crates/copy/tests/transcripts/aside.rs`. They replace two scripts that were expected to fail, which both pass.

**Cost.** A field in the hello. It asks about 1,024 makers at most, and takes any more for lost. An edit that was set aside is also handed back if the attribute that it reads went with a rejected formula.
