# A recall that came too late

**Found by** a model that reviewed changes to tests. The test of [that fix](what-an-old-folder-cannot-know.md) had begun to wait for a line in the log.

**How it showed.** 0.1.0 restored three servers. Two were upgraded, a pump was deleted, and then the third was upgraded. Two histories named the constraints that had ended, and the third never did.

**Cause.** A history took the rules that it had forgotten from the layout in the background, once its server had caught up. A deletion that the server had fetched or taken by then had ended them.

**Fix.** It is done as the server starts, on the layout from its own folder, before any message is read. A server that has lost its log has no such layout, and would mark the work as done with
nothing taken. So it waits until it has caught up, as does one whose old history comes from a peer, or whose disk refuses the first try.

**Test.** `a_stored_history_that_forgot_a_constraint_lists_its_end` no longer waits. That alone passed 20 times of 20 without the fix, since a lone server took only 8 ms. So it also checks the order in the log.

**Cost.** The first start waits for one pass over the constraints and checks, and for one file.
