# A note with no time

| | |
|---|---|
| found by | The model tester `lost` |
| how it showed | A 0.2.0 tab edited a shape offline and was closed. A colleague changed its part number and deleted it, and the servers took a checkpoint and were upgraded. **Bring it back** stored the old part number, with no warning. |
| cause | 0.2.0's checkpoints have no list of deleted shapes, so the tab's note was used. That has no time, which the page took for "not from a note", so it asked no history. |
| fix | Such a note is taken to be from just before the deletion. Texts are then as they were last set, and the usual warning covers numbers. |
| test | "a note with no time…" in `web/tests/keepsakes.test.ts` |

The tester's idea was to date the note at 0. The shape's own creation then looks like a second use of its id, and every number that was ever typed would replace one that a constraint had since moved.
