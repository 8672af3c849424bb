# A rack before the level was noted

**Found by.** A whole run of the tests, once.

**How it showed.** `loft up --racks` failed at once: a machine was refused, since "machines can be given racks once `loft cluster upgrade` has raised the level".

**Cause.** A machine no longer waits for level 8 before it names its rack, but the directory still had that gate. A new cluster has no level for a moment after its first election, and that counted as too low.

**Fix.** The gate is deleted. Every level that is spoken has racks.

**Test.** `open_copies_spread_over_new_relays_…`, and every other test that starts with `--racks`. None forces the race.
