# Room for the cut that ends a wait

**Found by** the model testers `stall` and `disk`, on real small disks. [Two](bugs/disks-of-unequal-size.md) [earlier](bugs/a-heal-that-filled-a-disk.md) fixes had left these.

**How it showed.** A site with larger disks filled those of another, whose servers then stopped until they got space.

| when | cause | fix |
|---|---|---|
| a restart during the cut | A new run read its backlog until a further segment and the next second's measurement | It measures at once and by bytes written. Short of room, it takes a patch for any gap of over a segment |
| settlement waits for one server | It shed only while a site was out of reach | It sheds while any site lacks most of its witnesses, but not while it is catching up to become one. So two full sites cannot wait for each other |
| the heal | The room that it kept left out the volumes and the history | It keeps their shares of the budget. My first try kept the volumes' once, and failed: a server may begin the cut and then take over a peer's copy |
| the heal, after large edits | A step of 20,000 edits became one volume of any size, written and then dropped | A volume that is dropped at once is not written |
| the heal, now and then | A burst of catching up became one segment of the history, which peers copied and could not rewrite | A burst is split at the usual size |
| each retry on a full disk | Memory grew by the whole log, which each new server queued for the history again | A new server starts with an empty queue |

**Tests.** `crates/server/tests/scenarios/room.rs`, whose disks have a size; two in `waiting.rs` that were expected to fail; `a_burst_of_items_…`; `nothing_stays_queued_…`.

**Cost.** A server that is out of room steps aside with up to the budget more free than before, and while settlement waits for one server too. If most of a site do, verdicts and changes of the register wait for the heal or for space.

**Still open.** A disk without that room, as one that is smaller than its budget (`a_disk_that_is_smaller_than_its_budget_…` is expected to fail). All servers must keep the same volumes. Lowering the budget to the
smallest disk would shorten the reach for everyone, and forget history at an upgrade, which is a loss in place of a wait. So that was weighed and not built.
The room must also hold a trailing copy's checkpoint with up to 30 s of edits, and all volumes since an overdue edit that the cut brings.
