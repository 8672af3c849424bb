# Abandoned was taken for yes

**Found by** a tester, with `again-abandoned-discards-a-colleagues-ordinary-branch`.

**How it showed.** `branch discard --abandoned` threw away a colleague's ordinary branch with no question.

**Cause.** The flag counted as consent on any branch.

**Fix.** It counts only for a branch that cannot be discarded without it.

**Test.** `a_branch_follows_the_live_layout_and_is_published_after_a_question`. Only the tester's script was seen to fail before the fix.

**Cost.** None.
