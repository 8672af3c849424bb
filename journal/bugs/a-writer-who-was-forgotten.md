# A writer who was forgotten

**Found by** a model that read [the fix of a repeated verdict](a-verdict-that-came-back.md), and asked who else relies on a copy's sight.

| how it showed | cause |
|---|---|
| A colleague goes offline for an hour, and returns with an edit. At its next reload a copy prints `overwrote` for a value that they had moved themselves long ago. Its `restore` would undo newer work. | The copy had forgotten the retired writer, so once that was back, all its edits passed for news. |
| A copy is away for an hour, and is not told that it has moved a value by a colleague who came and went meanwhile. | Every edit of a retired writer passed for seen. |

Undo and the verdicts inside a snapshot ask the same question.

**Fix.** A copy notes the time of each writer's last edit as it forgets that writer. A snapshot leaves retired writers out, so loading takes the newest thing of each that it holds. Older edits cannot come back.

**Not tried.** One time before which all is seen would be simpler, and would miss a laptop's late edits.

**Tests.** `old_work_of_a_writer_who_was_retired_and_has_come_back_is_not_taken_for_unseen` and the one after it.

**Cost.** Up to 0.6 MB in a copy. Past 16,384 retired writers, the edits from before the oldest that is kept count as seen. No format changes.
