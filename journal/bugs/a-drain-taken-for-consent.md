# A drain taken for consent

**Found by** a tester, with `stress-cut-during-drain-loses-saved-edits`. That `drain` named no loss was known.

**How it showed.** Two live machines were being drained, were cut off, and saved edits. They were given up, and then written off with no question. `sync` ended without the edits, and both folders were deleted at the heal.

**Cause.** The planner took "draining and unheard" for the operator's word that the disk was gone.

**Fix.** The planner writes nothing off, and a roster refuses a plain removal of a missing server. `loft machine write-off` names the layouts and needs `--yes`. It acts on the servers that are missing as it runs, and leaves no standing order.
`drain` fails, and names that command, once only missing servers are left on a silent machine.

A write-off, or the abandoning of a site, is recorded in the layout's register in the same ruling. A machine asks for that record before it clears a retired folder away, and sets the folder aside if it is named.

| other ways to know what to set aside | why not |
|---|---|
| A new stage in the roster | A stored form and a level, for one bit that a reused seat would forget |
| A record in the directory | Not made in one step with the write-off, and out of reach when a site is abandoned |
| Keep every folder that was retired in its machine's absence | Each reboot of over two minutes would leave all its layouts' folders behind |

**Tests.** `two_dead_servers_of_one_site_are_replaced_too` in the planner's simulator, whose storms of drains and cuts now fail on any such request. With processes, `draining_its_machine_does_not_give_that_edit_up` and `a_resting_layout_is_rebuilt_and_rests_again`.

**Cost.** One more command for a dead machine. A retired folder stays until one of its layout's servers answers, which wakes that layout.
