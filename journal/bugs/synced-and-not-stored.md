# A run that was killed after `synced` had not stored it

**Found by.** A tester.

**How it showed.** After Ctrl-C, the next run opened offline without colleagues' edits that the last had synced.

**Cause.** Colleagues' edits are written within 2 s, and a sync did not hasten that.

**Fix.** `loft client` writes its stored copy before it answers a sync.

**Test.** `it_has_all_that_a_killed_run_had_synced`. It was not seen to fail first.

**Cost.** With `--dir`, a sync may wait for one more write to disk.
