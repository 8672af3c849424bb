# A status that saw one layout

**Found by** a tester, with `operator-disks-replaced-in-turn-lose-resting-layouts`.

**How it showed.** Three disks were replaced in turn, each after `loft status` had exited with 0, as the manual says. 20 of 36 resting layouts were lost, having still waited for their turn to refill.

**Cause.** Without `--all`, the command looked only at the cluster file's layout.

**Fix.** It surveys every layout unless `--layout` names one, and exits with the worst status. A list of layouts that the directory has not confirmed counts as unchecked. The table and the JSON's fields stay, so scripts go on working.

Two more states passed for well at rest, and no longer do: a layout with a missing server, and a server that rested through edits made during a cut.

**Test.** `a_plain_status_speaks_for_a_resting_layout_that_shares_no_machine_with_the_first`.

**Cost.** A status takes one ruling of `main`, and up to 2 s longer while that has no arbiter.
