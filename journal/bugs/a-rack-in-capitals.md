# A rack in capitals

**Found by** a model tester.

**How it showed.** Machines in `r1` and `R1` counted as apart, with no warning.

**Cause.** Names were compared byte for byte.

**Fix.** The planner, the warning and a copy's choice of relays ignore case. Stored names stay as they were typed.

**Test.** `a_rack_that_was_set_by_command_outlasts_restarts_and_is_one_in_any_case`.

**Cost.** Servers in two racks whose names differ only so now move apart.
