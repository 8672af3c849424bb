# A log deleted under a running server

**Found by.** A tester, with `yard-status-well-with-a-running-servers-files-gone`.

**How it showed.** With its `log.*` files deleted, a server went on acknowledging, and the status was well. Done at each server in turn, the layout did not open after a power cut.

**Cause.** The server looked only at its folder's inode and its `identity`.

**Fix.** It also looks for each segment, blob and the manifest, every second and for each status. If one is gone it starts again, and refills from its peers.

**Test.** `a_running_server_whose_log_is_deleted_refills_before_it_is_called_well`.

**Cost.** A `stat` a second for each file. If every server loses a file at once, the layout now stops then, and not at their next start, so there is no time to back it up from memory.

**Rejected.** Only reporting it: the server would go on calling edits saved that are in no file.
