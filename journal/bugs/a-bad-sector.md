# A bad sector

**Found by.** The model tester `disks`, on real processes.

**How it showed.** A server whose log gave an I/O error on a read never started again, where one with a flipped bit refilled.

**Cause.** Only a wrong checksum or a missing file counted as damage.

**Fix.** `EIO` on a read is damage, in the store, the history and releases' files. A folder is set aside only if its check fails
twice.

**Test.** `a_bad_sector_is_damage_and_a_failed_write_is_not`.

**Cost.** A damaged folder is read twice.
