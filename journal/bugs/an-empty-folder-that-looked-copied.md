# An empty folder that looked copied

**Found by.** The model tester `operator`, on real processes.

**How it showed.** With every volume unmounted the servers rightly waited. After `chmod -R` of one folder, all nine served an
empty layout.

**Cause.** A changed fingerprint turned any condition into `Copied`, which stands for a folder that once had the layout.

**Fix.** Only a fresh or intact folder becomes `Copied`.

**Test.** `a_copy_of_a_folder_that_lost_its_data_has_lost_it_too`.

**Cost.** None.
