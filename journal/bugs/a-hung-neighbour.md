# A hung neighbour

**Found by** the model tester `record`.

**How it showed.** Two servers of a site fell 30 MB behind, and then the third one's disk hung. The two never caught up, and `sync` stopped at every site.

**Cause.** To spare the links between sites, a server asked no other site for what a neighbour offered. An offer was taken for a supply. The same went for a patch, which was not asked for while any
peer's log would do.

**Fix.** Another site is left out only while the neighbour's disk is not known to hang and the last request to this site was answered in time. A peer's log does not stand in for a patch if its disk hangs,
or after three missed deadlines. The same tester showed that half, with the hung disk at another site. A trailing copy that has asked a log in vain takes over a peer's.

**Test.** `servers_catch_up_from_other_sites_when_their_neighbour_cannot_read_its_log`: with a disk that says it hangs, with one that does not, and with other sites that have trimmed their logs.

**Cost.** After a missed deadline, a window may cross between sites that a neighbour also sends.
