# A folder that lacked a layout

**Found by.** A tester, with `stress-backup-all-skips-layout-being-restored` and `stress-verify-passes-folder-that-lacks-a-layout`.

**How it showed.** A layout that had yet to open, or that a cut-off machine had not heard of, was in no backup. `verify` and the restore succeeded.

**Cause.** `create` dropped unopened layouts from the list, took the first list that any machine gave, and did not write down that it was unconfirmed.

**Fix.** It asks for a confirmed list first. The list keeps every layout, with or without a backup, and whether it was confirmed. Every command that reads it says what it lacks, and exits with 3.

**Test.** `a_folder_says_that_it_lacks_a_layout_that_has_yet_to_open`, `a_folder_says_that_it_may_lack_layouts_if_the_directory_was_out_of_reach`.

**Cost.** While the directory is out of reach, the machines are asked twice.
