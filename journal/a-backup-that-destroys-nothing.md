# A backup that destroys nothing

**Problem.** `backup create` replaced an earlier file if it could show that the new one had all that the old had. Five fixes had each added a difference to look for:
another cluster, a release's snapshot, a gap in the history, a user's change, a site's edits. A sixth was known and had no fix: a server with a small disk forgets history sooner,
which looks just like ordinary expiry. The list of differences has no end, since a backup keeps gaining contents.

**Rule.** The command never destroys a file. So it needs no comparison, and no lock around one. That deleted `advantage_over`, the users' revision counts, and `Turn`.

| where the new one goes | verdict |
|---|---|
| always a new name, by time and digest | A nightly script that copies `FILE` to tape would copy the first night's for ever, and never know |
| its own name, with `FILE` a hard link to it | Moving `FILE` away would free no space, from the very first backup. Some file systems have no links |
| **`FILE`, once the earlier one is renamed by its time** | Scripts keep working. For two system calls there is no `FILE`, and a crash there leaves the earlier backup whole under its new name |
| link the old one aside, and rename over it | No gap, but two commands that both link and then both rename destroy the first one's file |

A backup that lacks something does not take the name, as before, since a restore should find the last whole one there.

**Races.** The new file takes the name only if that is free. The old one is renamed over an empty file that this command has just made for itself. So every rename destroys only
such a placeholder. Eight threads that write 64 files under one name keep all 64.

**Cost.** A script that reuses one name now fills its disk, loudly, unless it deletes old files. An option to keep the last few was left out: it is the old comparison again, by count.
