# An export that asked one server for ever

**Found by** the model tester `oper`. It came with [checked exports](exports-from-a-damaged-layout.md).

**How it showed.** One server of three had a full temporary folder. A third of all `loft export`s hung, and printed nothing.

**Cause.** The command took 503 for a fault that would pass, dropped its message, and asked the node that its copy was connected to again.

**Fix.** After a 503 it asks every server in turn. If eight such rounds fail, each after a sync, it ends with the last server's words.

**Test.** `an_export_passes_over_a_server_that_cannot_write_a_temporary_file_or_says_so`.

**Cost.** Such an export may come from another site.
