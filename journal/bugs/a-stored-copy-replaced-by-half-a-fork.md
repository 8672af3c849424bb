# A stored copy that was replaced by half a fork

**Found by** a scenario that is expected to fail. This mends a part of it.

**How it showed.** A new run on a cloned folder lacked its own saved edit, at a server that had merged a patch from the twin's side and was then cut off again.

**Cause.** That server cannot tell a clone from an honest writer who sent edits by two ways. It let in any run that had yet to open, since that could otherwise [do nothing](../an-identity-for-neither.md#a-new-run-again).
But a run with a stored copy can: that has its own edits, and it can save by deposit.

**Fix.** A run that offers a stored copy is held like an open one. After 10 s without a layout it opens apart.

**Tests.** `a_run_with_a_stored_copy_is_sent_no_layout_that_lacks_its_saved_edit` lost sight of the edit. `a_node_that_holds_back_its_layout_is_waited_for_only_so_long` did not open.

**Cost.** An honest run in that place opens 10 s late, and sees no colleague's edit until the server reaches the logs that its audit needs.

**What stays.** A run with no stored copy, or one that a node has found to be ahead of it, is still let in. Holding it would shut an honest user out until the heal.
