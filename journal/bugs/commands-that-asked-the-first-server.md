# Commands that asked the first server

**Found by.** The model testers `disks` and `upkeep`, on real processes.

**How it showed.** With a-1's disk hung, backups and `loft history` never ended. With a-1 cut off or far away, `loft history` and
`loft release compare` left out saved edits and exited with 0. `loft release verify` passed a carriage return inside a number.

**Cause.** The commands took the first server that answered anything, and did not sync. The routes waited for the history's lock
without end.

**Fix.** The probe reads each server's status, and takes the first that is well. Work on the history or a release's file answers
503 after 20 s, and keeps its turn so that threads do not pile up. Both commands sync first, or warn and exit with 3. Verifying
compares lines.

**Test.** `work_on_a_hung_disk_fails_and_holds_up_no_second_thread`, `the_last_site_left_can_be_backed_up_…` and
`only_a_carriage_return_at_the_end_of_a_line_is_passed_over`.

**Cost.** Two round trips between sites for each such command, and 15 s while a site is out of reach.
