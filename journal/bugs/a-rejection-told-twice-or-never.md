# A rejection told twice, or never

**Found by** the model tester `t-core`. Each is about a definition that an earlier run on a folder had saved. Tabs share the code.

| how it showed | cause | fix |
|---|---|---|
| A run printed the rejection twice, if it came just as the run opened. | The ruling was merged in the pass that made the copy ready. Its verdict was still in the queue when the copy looked for those that nobody had heard. | That look leaves out verdicts that are in the queue. |
| After 100 more runs during a cut, no run printed it. | A keepsake had only the newest 100 writers. | It also has each writer whose definition awaits a verdict. A run at a site that has yet to get that writer's edits passes the writer on. |
| Nor was it told after 1,000 newer losses. | Rejections shared the list of reported losses, which takes anything older than its 1,000 entries for reported. | The keepsake lists its writers' told rejections apart, in full. |

**Tests.** `a_rejection_that_comes_just_as_a_run_opens_is_told_once` and `a_rejection_is_told_once_however_many_…` in `crates/copy/tests/transcripts/journal.rs`.

**Cost.** Two more lists in a keepsake, which an earlier one may lack. A writer that was retired between two runs looks like one whose edits have yet to come, so up to 1,000 such are kept, at about 55 bytes each.
