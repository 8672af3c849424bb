# `--new` on a lost disk

**Found by** a reader of the manual, which warned against it and named no guard.

**How it showed.** A server that had lost its disk, and was started with `--new`, claimed never to have promised anything. Alone at its site, it served the empty layout at once.

**Cause.** The option was believed whenever the folder was empty and the servers had never been changed.

**Fix.** The server first asks the others. If any has an edit, it starts as on any empty folder. Refusing to start would also stop the last server of a new cluster that is already in use.
The test is edits, and not rulings, so that a new cluster's servers do not race its first election. With every other server out of reach, nothing can tell.

**Test.** `a_lost_disk_that_is_started_as_new_catches_up_like_any_other`.

**Cost.** A first start waits up to 3 s for a host that does not answer.
