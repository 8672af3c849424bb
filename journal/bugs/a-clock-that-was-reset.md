# A clock that was reset

**Found by** the model tester `mend`: see [three faults of the latest fixes](three-faults-of-the-latest-fixes.md).

**How it showed.** With five servers up after a power cut, one slow clock set its site's time back to the newest edit's.

**Cause.** Until five clocks agree, a server's time is no later than what most of its own site shows, however wrong that is known to be.

**Fix.** A clock that is behind the date of the last cut is wrong for certain, so it no longer holds the time back. That covers a dead battery.

**Test.** `a_clock_that_a_power_cut_has_reset_sets_no_site_back`.

**Left.** A stored time is only a lower bound. A clock that shows a moment within the outage still cannot be told from a right one among four fast ones, and
`one_slow_clock_of_five_sets_no_site_back` is expected to fail. Waiting does not tell them apart either, since both run at the same rate. Waiting for a sixth
server would, but a site must save with only its own majority.
