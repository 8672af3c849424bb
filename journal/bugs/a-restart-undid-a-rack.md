# A restart undid a rack

**Found by** a model tester.

**How it showed.** After `loft machine rack a-3 r1` and `loft cluster restart`, a-3 was in r3 again, and the status no longer warned that two of three servers shared a rack.

**Cause.** A machine joined with its `--rack` at every start.

**Fix.** It notes that in its folder, and joins with it only if it has changed, or the directory does not list the machine. A folder from 0.6.0 has no note, so there a rack in the directory stands.

Keeping the note in the directory was rejected: an arbiter of 0.6.0 would drop it during the upgrade, which is such a restart.

**Test.** `a_rack_that_was_set_by_command_outlasts_restarts_and_is_one_in_any_case`.

**Cost.** A `--rack` that is changed at the very start that upgrades from 0.6.0 is not taken, and the log says so. A machine on an empty folder goes by its `--rack`.
