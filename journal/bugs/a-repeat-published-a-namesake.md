# A repeat published a namesake

**Found by** a tester, with `judge-repeated-publish-publishes-a-namesake` and `judge-upgrade-splits-one-laptops-branch-work`.

**How it showed.** With `aft` and `aft~MARK` open, publishing `aft` twice published both. One laptop's steps from before and after an upgrade opened two branches.

**Cause.** The first fix for namesakes passed a name on as soon as its holder ended, and gave steps without a mark to no known branch.

**Fix.** A branch keeps its name when it ends, until another is started. Steps without a mark go with the name.

A server of 0.4.0 still takes namesakes for one branch. An offline author cannot know that there will be two, so they cannot be stored apart while such a server must read them.

**Test.** `a_late_step_stays_out_of_a_new_branch_with_its_name`, `a_late_step_without_a_mark_joins_the_branch_that_last_ended`.

**Cost.** A namesake keeps its suffix.
