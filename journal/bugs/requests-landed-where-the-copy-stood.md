# Requests landed wherever the copy stood

**Found by** testers, with `clients-restore-on-branch-closes-entry-unrestored` and in Chromium.

**How it showed.** Restoring an entry on a branch closed it, with the work in no layout. A take-back that was previewed before a branch was
started landed on it. A value that was being typed on a branch landed in the live layout when a colleague published.

**Cause.** A request did not say where it had been made.

**Fix.** A branch refuses a take-back, and the restoring of an open entry. Each message from the page says how often the tab had changed
branch when its user began it, and the copy refuses an edit with an old count. The count is held from the first key in any box,
so no form needs its own care. Cancelling the typing instead would miss a message that is on its way.

**Test.** `work_that_was_lost_in_the_live_layout_is_not_restored_on_a_branch`, "a value that is being typed on a branch stays out of the
live layout" and "what is about the live layout is not done on a branch".

**Cost.** The value must be typed again.
