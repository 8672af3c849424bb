# A heal that filled a disk

**Found by** the model tester `stall`, on real small disks. [The earlier fix](disks-of-unequal-size.md) was tested only with a margin that made every disk look full.

**How it showed.** A site with disks of 110 MiB stepped aside while another saved 200 MB. At the heal its disks filled to the last byte, and `sync` waited everywhere until somebody added space.

**Cause.** A gap of up to 128 windows, or 256 MiB, was read from a peer's log into the server's own, before any cut could trim that.

**Fix.** A server that has only its reserve left takes a patch for any gap of more than one window. The cut then reads those batches from their own site.

**Wrong guess.** The report said that a heal by a patch failed too, so I blamed the volumes and nearly gave up. In a rerun two of three servers came through it. The third had filled before the heal, on an overloaded machine. I did not find out why.

**Left open then.** [A later entry](../room-for-the-cut.md) fixes the first.

| case | why |
|---|---|
| Settlement waits for one server, with every site in reach | Nothing is shed. Shedding whenever a site lacks witnesses could deadlock two full sites that have restarted, since a server becomes a witness by taking items. `a_full_disk_is_not_filled_while_settlement_waits_for_one_server` is expected to fail |
| The disk is smaller than its budget | The cut writes volumes up to the arbiter's share of the budget, and all servers must have the same ones. Taking over a peer's trailing copy brings them too |

**Test.** `a_full_disk_does_not_log_all_that_it_has_shed_at_the_heal`.

**Cost.** Such a server's copies and history catch up from a patch.
