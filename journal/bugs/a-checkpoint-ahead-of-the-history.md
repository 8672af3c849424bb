# A checkpoint ahead of the history

**Found by.** The model tester `disks`, on real processes.

**How it showed.** A power cut just after a checkpoint took up to 5 s of saved edits out of every server's history.

**Cause.** The history relied on the log to show unsynced items again after a restart, and a restart passes over all that a
checkpoint covers. Items that could not be written were dropped too.

**Fix.** The archive lane empties the history's queue and syncs its journal before it writes a checkpoint, and the server stops if
it cannot. Items stay queued until they are written. A journal counts as unsynced when it is opened, and after a failed fsync its
rows go into a segment.

**Test.** `the_history_has_all_that_a_checkpoint_has`, which kills the process at the checkpoint. Only the finder's script drops
unsynced writes as well.

**Cost.** One fsync for each checkpoint, off the path of an edit. The queue may take 256 MiB, up from 64, while the history's
thread is starved.

**Rejected.** Showing the history the whole log at each start: trimming may have taken the items, and the log may be gigabytes.
