# A large branch could not be published

**Found by** a model tester, with `a-large-branch-cannot-be-published`.

**How it showed.** `loft branch publish` timed out after 10 s at every try, on a branch of 400,000 shapes that needed 19 s. So did large take-backs.

**Cause.** The default time grew with the layout's stored size, which says little about the work of a plan.

**Fix.** Working out a comparison, a publication, a take-back or a restore waits for no other node, so only a `timeout_ms` that the caller states cuts it short. Saving and verdicts then get time in proportion.

**Test.** `long_work_and_the_steps_after_it_end_only_at_a_limit_that_was_stated`, on a paused clock.

**Cost.** Without `timeout_ms`, such a request waits for its turn on a clone however long that takes.
