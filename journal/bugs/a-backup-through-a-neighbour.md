# A backup through a neighbour

**Found by** the model tester `oper`.

**How it showed.** At a site whose rulings came through a peer, `sync` and releases worked, but a backup and `loft release list` ended with status 3 for as long as that lasted. A nightly backup stopped replacing its file.

**Cause.** To answer quickly during a cut, a server asked for the latest register only if it followed an arbiter itself. Changes had since learnt to travel through a peer.

**Fix.** It always asks.

**Cost.** At a site that really is cut off, those two and a request for an unknown release now wait 5 s before they say so.

**Test.** `each_site_of_such_a_cluster_gives_a_whole_list_of_releases_and_a_whole_backup`. A rolling restart still waits for such a server, which is the safe side.
