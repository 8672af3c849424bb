# Damage that waited for a person

**Found by.** The project's own notes admitted it.

**How it showed.** A live layout that bad memory or a solver's bug had changed went on feeding snapshots and exports until an
administrator ran `loft status`.

**Cause.** Only that command, or a sign of a fork, began a comparison with the trailing copy.

**Fix.** Each server compares the two every hour. If they differ it says so in its status and metrics, and its node runs the
survey that `loft status` does, which mends the layout if a majority agrees on the settled one. Backups no longer come from the
live layout. Damage can still show for up to an hour.

**Test.** `a_server_finds_its_own_damaged_live_layout_unasked`. [Exports from a damaged layout](exports-from-a-damaged-layout.md) narrows that hour.

**Cost.** A second layout in memory for a moment, once an hour.

**Rejected.** Stopping the server: a bug in the solver would stop all of them at once.
