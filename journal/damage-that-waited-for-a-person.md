# Damage that waited for a person

**Found by.** The project's own notes admitted it.

**How it showed.** A live layout that bad memory or a solver's bug had changed went on feeding snapshots and exports until an
administrator ran `loft status`.

**Cause.** Only that command, or a sign of a fork, began a comparison with the trailing copy.

**Fix.** Each server compares the two every hour. If they differ it says so in its status and metrics, and its node runs the
survey that `loft status` does, which mends the layout if a majority agrees on the settled one. Backups no longer come from the
live layout. Damage can still show for up to an hour.

**Left.** `a_live_layout_that_is_damaged_in_memory_feeds_no_export` is expected to fail. A comparison at every `sync` would catch that case, at the price of
a second layout and a replay each time, and of a `sync` that waits whenever the two differ and no majority can say which is right. It would still miss a bit that flips
after the comparison, or in the exporting client. It was not built.

**Test.** `a_server_finds_its_own_damaged_live_layout_unasked`. The node's few lines that start the survey have no test, since a
real process's memory cannot be damaged from outside.

**Cost.** A second layout in memory for a moment, once an hour.

**Rejected.** Stopping the server: a bug in the solver would stop all of them at once.
