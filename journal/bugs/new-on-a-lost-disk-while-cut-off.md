# `--new` on a lost disk, while cut off

**Found by** the author of [the first guard](new-on-a-lost-disk.md), which asks the others once. With none in reach, a server that was alone at its site served an empty layout, and said that a saved shape did not exist. `loft new-folder` had no guard at all.

**Cause.** A new folder counted as sound, and at a site of one server a sound folder is a majority.

**Fix.** `Join` lets a new folder go on only once some peer has confirmed it, and so once it holds what that peer shows. The folder stays new through restarts until then.
Making the first guard wait was the obvious fix, and would have deadlocked: it runs before the port is open, so a new cluster's servers would each wait for another.

**Cost.** Where sites have one server each, the first to be started serves only once a second has. Larger sites needed a second already.
The simulator asked such a server to save alone, and seed 547 failed. It no longer asks that of a lone server that has never served.

**Test.** `a_lost_disk_that_is_started_as_new_while_cut_off_…`, which failed with "it serves an empty layout".
