# A folder that mixed its days

**Found by.** A tester, with `operator-reused-backup-folder-mixes-days`.

**How it showed.** With a site down, a second `backup create --all` into one folder left the old `main` beside the new `hull`. `verify` passed, and the restore failed on a user whom the old `main` lacked.

**Cause.** A backup that lacks something takes a dated name, and one that fails leaves the old file. The list named only layouts, so whatever had the plain name was taken.

**Fix.** The list names each file by its checksum, and is written last. So an interrupted run leaves the earlier one whole, and an earlier list still restores its own run. A list from 0.4.0 has no checksums: each layout gets its latest file, which is right unless its backup failed outright.

**Test.** `a_folder_that_is_used_again_never_mixes_its_runs_and_says_what_the_last_lacks`.

**Cost.** 0.4.0 cannot read the new list. `loft restore FOLDER` reads every file of the run, to say what it lacks.

**Rejected.** A folder for each run: scripts that name `FOLDER/hull.loftbackup` would break.

**What the first fix broke.** For a list from 0.4.0 it took the latest file that opened, so a damaged one gave way to the day before's. A tester showed that with `yard-old-folder-falls-back-to-an-earlier-day`. The layout now counts as lacking: `a_damaged_file_in_a_folder_from_0_4_0_is_not_replaced_by_an_earlier_one`.
