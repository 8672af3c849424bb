# A release deleted from an archive

**Found by.** A tester, with `access-archived-layout-loses-a-release`.

**How it showed.** An administrator deleted an archived layout's release.

**Cause.** Being archived was checked only where the editor role is needed, and this needs an administrator.

**Fix.** It is checked here too. The other administrators' routes change users, servers and levels, which an archived layout needs too.

**Test.** `an_archived_layout_keeps_its_releases`.

**Cost.** None.
