# Notices after a reload

| | |
|---|---|
| found by | The model testers `clients`, `together` and `tabs` |
| how it showed | After a restart, a value that its own user had replaced was called lost, and a check that went with a deleted shape was not. After a reload, a tab never heard that its earlier edits had wiped anything. Of several rejections only the last was shown. A double stayed for good. |
| cause | Edits that are put on top of a snapshot do not displace each other's claims. Only written values were watched and noted. A later tab took over claims, but not its forerunner's writers or deletions. |
| fix | A claim whose attribute its own user wrote again, or that an own edit names, is given up. Ties to missing shapes are losses. The keepsake has the writers, the deletions, and the time of the last contact with every site. Work that was done after that time and has fallen counts as lost. |
| test | `restoring.rs` |
| cost | Work that was saved at a cut-off site, and knowingly changed while its author was away, is reported as an unsure loss. |

A shape that is brought back from a note takes later values from the history, since the note is older than the deletion.

Still open: work that was saved in touch and is wiped unseen while no tab of its author is open is told only to the winner, and a write that lost inside a patch only to the loser. Both need the history to keep what each edit had seen.
