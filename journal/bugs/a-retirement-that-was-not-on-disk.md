# A retirement that was not on disk

**Found by** the simulator, in seed 1730017865.

**How it showed.** A cluster's only server was replaced. The new one committed the last step and crashed 44 µs later. It then waited for the old one for ever, and that had stopped as retired.

**Cause.** A server adopted a roster as soon as it showed the ruling, and told those that it retired. It restarted under the overlap, which needs both sets, and no other site could tell it better.

**Fix.** At a site that retires servers, the step that ends an overlap is taken from the register only once a majority of those that stay hold its ruling on disk. The same goes for a restart, since a power cut can
leave the ruling on the old servers' disks alone. Until then the overlap stays in force, which is stricter, and the steward takes no step.

**Not taken.** Waiting only for the teller's own disk leaves a site that needs that one server. It also misses the old server that gets the ruling and retires itself.
Waiting at every site would keep a change from being cancelled while its site is dead. So other sites adopt at once, and can tell a restarted server again.

**Test.** `new_servers_that_crash_as_a_change_ends_wait_for_none_that_has_stopped`. **Cost:** one `fsync` and one hop at the end of a change.
