# Marks after an upgrade during a cut

**Found by** a model tester. It is open.

**How it shows.** Two servers list the same writes. One marks a write as overridden "perhaps knowingly", and the other marks it plainly, or not at all.

**Cause.** 0.2.0 did not record what an edit had seen. A server that had the edit before the upgrade cannot tell, and says so. One that got it at the heal can. Neither answer is false.

**What would mend it.** Servers could agree on the latest time that any of them recorded in the old format, and all say "perhaps knowingly" up to then. That makes the answers alike by
throwing away the better one. Recording the cut's edits again from the log would not do: the time up to which a server is in doubt is one number, and its older records have been trimmed from the log.

**Test.** `servers_that_were_upgraded_during_a_cut_mark_the_same_writes` is expected to fail.
