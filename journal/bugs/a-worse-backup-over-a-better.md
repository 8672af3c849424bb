# A worse backup over a better one

**Found by.** A model reviewer suspected it, and the model tester `upkeep` showed it.

**How it showed.** With a release damaged at every server, or at a cut-off site, the nightly backup replaced the last whole one.
Incomplete backups, histories, lists and exports exited with 0.

**Cause.** The file was committed before anything looked at what it lacked, and each command had its own idea of success. A backup
was also a live layout, whose last removals had no corrections.

**Fix.** `Backup::advantage_over` says what an earlier file has that the new one lacks, and the new one then takes the next free
or beaten number. A backup carries its cluster's seed id, so a restored cluster may replace the file that it came from. The layout
is the trailing copy's once a cut has taken in all that was saved. Exit status 3 means incomplete, for every command.

**Test.** `a_backup_says_what_it_has_that_a_later_one_lacks`; `the_last_site_left_can_be_backed_up_…` on real processes.

**Cost.** A backup waits a second or two for settlement, and the command solves the layout once. Scripts must expect status 3.

**Rejected.** Refusing an incomplete backup: the last site left must be able to make one. Naming it by its time: a lasting gap
would fill the disk.

**What the first fix missed.** It compared only what each backup said of itself. The model tester `gate` showed that a cluster which has lost
an edit makes a backup that is whole, and that this replaced the edit's last copy. Each writer's last edit and the releases' names are now compared too,
which costs loading the earlier layout.

**What the second missed.** A whole backup replaced any that could not be read, on the guess that it was damaged. The model tester `watch` saw, by reading, that this
takes in a sound one of a later format, or a passing read error. Now only an empty file is replaced unread. A damaged one must be removed by hand, and the command says which.
