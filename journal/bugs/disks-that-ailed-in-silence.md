# Disks that ailed in silence

**Found by** the model tester `oper` (the folder), and as a lead that was then reproduced (the slow disk).

**How it showed.** A server whose temporary folder was full refused exports, logged nothing, and was well in `loft status`. With each `fsync` at one site taking 9 s, a release timed out while status
called nine of nine nodes well. `LoftSlowDisk` needs ten minutes of writes, which a quiet cluster does not make.

**Cause.** Nothing looked at the temporary folder. A disk was watched only for one call that took 10 s.

**Fix.** A server tries a temporary file every second, and needs room there for its layout. Its disk is slow from the second sync in a row that takes 5 s, until one is quicker. Either is logged, is a problem in the status, and raises `LoftDiskAiling`.
Each request that fails for the folder is logged too.

**Rejected.** Counting one slow sync: a paused process would then blame its disk. Forgetting after a time: a quiet cluster would look well until the next release failed.

**Not changed.** Such a release still times out. With most of all disks that slow, no arbiter is elected, and status now gives the cause.

**Tests.** `a_disk_that_takes_seconds_to_sync_shows_in_the_status_…`, and `an_export_passes_over_a_server_…`, which used to wait for a healthy status and now waits for that one problem.
