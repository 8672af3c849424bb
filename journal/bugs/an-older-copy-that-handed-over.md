# An older copy that handed over

**Found by** reading, after the fix for [an empty folder](an-empty-folder-that-handed-over.md). Two missing servers were started on copies of their folders from before their last edits. They caught up, handed over, and were retired. `sync` ended without the edits, and the real folders would have been deleted.

**Cause.** A copy cannot be told from the right folder that was moved, and it was given the benefit of that doubt.

**Fix.** Only a witness hands over. A missing server whose folder is empty, a copy, or contradicted by a peer never becomes one, and its folder keeps that mark through restarts. Once it is written off it hands over what it has, so a folder that was only moved loses nothing.

**Also found.** `loft cluster wait` waited for ever for such a server to hand over. Its status advised a write-off, which was then refused because the server was up. The wait now ends with status 3, and the write-off is taken.

**Tried first.** Such a server never caught up at all, as an empty one did not. 3 of 200 seeds from 1,700,000,000 then had no arbiter for good: the missing were still voters, and the others had restarted and needed their reports. A write-off needs an arbiter too.
The fix for empty folders had the same hang, in a case that no seed had met.

**Tried next.** The write-off took effect at once, and the server had to be stopped for it. 7 of 800 seeds failed, most by losing edits of a folder that had only been moved, since the simulator's administrator did as the status said.

Once the stand-in could catch up, its peers took the real folder for old when that came back. They now forget what a missing server holds unless it is a witness.

**Weighed, and not built.** Recording which run handed over, so that a machine would set any other folder aside. That saves the folder, but `sync` still ends without the edits.

**Cost.** A missing server's folder that is moved to another disk needs a write-off.
A rollback that leaves no trace, and that no peer contradicts, still hands over. It loses an edit only if every other holder's disk is lost too, which is beyond the covered faults.

**Tests.** `nor_do_older_copies_of_their_folders` (both were retired, before), `what_a_copy_of_their_folders_has_is_taken_when_they_are_written_off`, and `a_missing_server_on_an_empty_folder_is_not_waited_for_…`.
