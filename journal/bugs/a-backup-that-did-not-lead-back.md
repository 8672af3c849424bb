# A backup that did not lead back

**Found by** a tester, with `ledger-backup-folder-before-the-raise-does-not-lead-back`.

**How it showed.** 0.4.0 refused a folder that `backup create --all` had written before the level was raised.

**Cause.** The folder's list had become an object, at any level.

**Fix.** It is an array of layouts again, and what is new is further fields of each, which 0.4.0 passes over. Writing either form by level was weighed: a backup in mid-upgrade would then have had no checksums.

**Test.** The test of restoring an earlier run reads the list as 0.4.0 does. Only the tester's script was seen to fail before the fix.

**Cost.** None. No release wrote the object.
