# A child that never ends

**Found by.** A reviewer, by reading. It has not been shown on real processes.

**How it showed.** A machine that stops or restarts would wait for ever, with all its layouts stopped, for one server that hangs in its disk.

**Cause.** Killing a child also waits for its end.

**Fix.** The machine waits 10 s, names the layout in its log, and goes on. The folder's lock keeps a second server out.

**Test.** `a_child_that_never_ends_does_not_keep_its_machine_from_stopping`, of the wait alone.

**Cost.** None.
