# No backup once disks were short of room

**Found by** a model tester, with `operator-no-backup-when-a-long-outage-fills-disks`.

**How it showed.** After a site's long outage the other servers stopped taking edits. Every backup and export was then refused, with two thirds of each disk free.

**Cause.** One test said both whether a server takes edits and whether it may be read. The same test refused a backup at the last server of a site.

**Fix.** A server that only lacks room answers every read, and keeps connections that name no writer. One that is cut off from its site, or has stopped logging, still refuses, so that callers go to a better one. If none answers, `loft backup create` asks again for a last resort, and that backup says that it may lack edits.

**Tests.** `a_server_that_only_lacks_room_for_edits_goes_on_serving_those_who_only_read`, `the_last_server_left_gives_a_backup_though_it_cannot_save`.

**Cost.** None. A copy that can edit is still sent away from such a server, so that it finds one that saves.
