# Disks of unequal size

**Found by** the project itself. It was [a known issue](settlement-that-gave-up.md).

**How it showed.** While a third site was cut off, a site with large disks went on saving. A site with small ones had stopped, but logged the other's batches until its disks were full. Its
servers then failed at each start, even after the heal, until somebody gave them space.

**Cause.** Being out of room stopped only a server's own copies.

**Fix.** A server that others have gone on filling, down to the room for its checkpoints, sheds all items while a site is away. It tells its peers what a hung disk would, so they
count on it for nothing and it makes way as the arbiter. When it or any peer in its reach is in touch with that site again, it catches up like any server that has been away.

This was rejected before because verdicts then wait. But they also waited once the disks were full, and now they go on again unaided.

| rejected | why |
|---|---|
| Shed as soon as it is out of room | Verdicts would stop with three quarters of the free space unused |
| Shed on a nearly full disk even if the log is not growing | A cluster whose disks are all small could not abandon a lost site |
| Shed until it reaches every site itself | After a heal through the third site it would never see the cut that frees its log |

**Tests.** `a_server_that_is_out_of_room_is_not_filled_by_a_site_with_larger_disks` and the two after it.

**Cost.** If most of a site's disks are that full, verdicts and changes of the register wait for the heal or for space, up to twice the checkpoints and 96 MiB sooner than before. A server whose own
site has saved more than its disk can take may still fill it when it [refills](../../docs/replication.md#cuts) its log.
