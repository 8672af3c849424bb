# A sync that waited through a cut

**Found by** `every_promise_holds_under_a_load_when_a_partition_heals_by_a_patch`, at a load average of about 300 on 32 cores.

**How it showed.** Three syncs got no answer in 60 s. "A heal's `sync` timed out" had been seen before, and never traced.

**Cause.** The history and the servers' logs were kept this time. The three were sent 3.0 to 5.0 s into the run, and the cut began at 4.5 s. On the starved machine it lasted until 52.0 s. No sync can end during a cut, and the test's patience runs from the request. So it gave up 11 to 13 s after the heal.

The servers were making progress then. They had merged the patches 3 s after the heal, had an arbiter after 6 s, and passed their first audits after 17 to 22 s. Four syncs that were sent at the heal ended after 19 s (two) and 39 s (two). The last two ended as one server passed a second audit. Why that audit took so long was not found. Nothing was lost, and every copy was equal.

My first guess was a lost request.

**Not changed.** Counting the patience from the heal would ease the test, which passes as it is on a machine that is less starved. The earlier failures left no records, so they may have had another cause.
