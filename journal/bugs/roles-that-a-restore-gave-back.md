# Roles that a restore gave back

**Found by.** A tester, with `access-restore-gives-back-removed-roles`.

**How it showed.** People whose roles on a ship had been removed or lowered could edit its restored copy, with the tokens that they held.

**Cause.** Only users who were removed from the cluster at that moment were skipped.

**Fix.** A role is capped by the user's present one on the layout that the backup is of, or on the first if the cluster never had that. A folder's layouts have no original to go by, so there the account's generation must be unchanged. A restore that is begun again gives no roles. The command names whom it left out.

**Test.** `a_restore_gives_back_no_role_that_has_been_withdrawn`.

**Cost.** Whoever restores a folder's files one by one must give roles again to those who have none on `main`.

**Rejected.** Only naming who is let in: the layout is open to them before anybody has read that.

**What the first fix missed.** It went by a deleted layout's roles, which no command can withdraw. A tester showed that with `yard-restore-takes-roles-from-a-deleted-layout`. Such a restore now gives no roles, and names who had one.
