# A move that was cancelled at once

**Found by** a tester, once and with no script.

**How it showed.** After a full disk, the planner added and cancelled a server on one machine several times a second.

**Cause.** A change is cancelled if the layout keeps failing on its new machine. Such a machine was only the last choice for that layout, so with no other free it was chosen again.

**Fix.** A machine gets no server of a layout while it reports that one as failing, which ends a minute after the last failure.

**Test.** `no_server_is_sent_to_a_machine_where_that_layout_keeps_failing`, in the planner's simulator. The tester's run was not repeated.

**Cost.** None.
