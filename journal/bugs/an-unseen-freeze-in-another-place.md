# An unseen freeze is made in another place

**Found by** a tester. A tank was frozen, and a pump was then tied to it, both `unseen`. Publishing those from a backup moved the tank, and froze it there. It is not fixed.

**The cause.** A shelved freeze keeps only its shapes, and is made after all else. So the tie is laid with nothing frozen, and its follower gives way.

**What was tried.** Shelving wrote the freeze's values where its pins end: at a thaw, at a loosening, or last of all. That passed the tester's script and the test below.
But `the_last_sites_backup_has_the_edits_that_it_saved_unseen` then gave 0 and 50 for 7 and 57, so it was taken out. That test writes a shape while its thaw has no verdict, and freezes it again.
Its second freeze may have pinned the old values, which would make the test wrong. That was not traced.

Laying the freeze in its place was not tried. A ruling judges an edit's definitions before its freezes, whatever their order.

No test in the repository shows it.
