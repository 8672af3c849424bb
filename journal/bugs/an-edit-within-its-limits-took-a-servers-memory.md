# An edit within its limits took a server's memory

**Found by** a model that tried each kind of edit at its stated limit.

**How it showed.** Settling 15 writes to each of 25,000 shapes took 271 MiB of heap, and 777 if they were lost. An edit might have ten times as many.

**Cause.** An edit was bounded by what it says, and not by what it replaces or by what servers keep for each write.

**Fix.** An author weighs its edit as servers will hold it, and refuses one of over 1.5 GB, or 6 KB for each shape of a larger layout.

**Test.** `an_edit_that_no_server_could_settle_in_its_memory_is_refused_…`.

**Cost.** Some edits that 0.6.0 took must now be made in parts, such as a list of five columns for 250,000 shapes.

**Still open.** An edit that comes late needs a replay too. Deleting a ship offline took a server to 2.4 GB, and 1.25 million lost writes took 2.4 GB of heap.
