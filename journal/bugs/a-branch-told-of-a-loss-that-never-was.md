# A branch told of a loss that never was

**Found by** a tester, with `judge-branch-reports-false-losses`.

**How it showed.** With over 16 writers, one unrelated late step made a knowing replacement count as a loss.

**Cause.** One late step spoiled the sum by which all older steps counted as seen.

**Fix.** A writer's steps arrive in order, so the shortfall is looked for among the tails of one or two writers. Three would take a search
of all pairs. With three, or once an old step has been undone, the error is still a needless notice and question.

**Test.** `late_steps_make_no_other_old_step_count_as_unseen`. Its first form replaced no old value, which its twin showed by failing to fail.

**Cost.** A pass over the old steps, for each step that lacked one.
