# A server two hops away

**Found by** the model tester `core`.

**How it showed.** Two sites were joined only through the third, and one server had lost its own links to that too. It went on saving and getting verdicts through its neighbours, so its copies stayed.
Their `sync` was never answered.

**Cause.** Each way round a cut went one hop. Its neighbours answered its question only from their own reports, which lacked a site. The same held for a change to the register and for a release, which the
tester had not tried: both failed there.

**Fix.** A server that cannot answer a peer's question puts one of its own, and answers from what it hears. A neighbour that cannot hand on a change, or get a server's findings, asks the other sites to.

**Tests.** `a_sync_is_answered_two_hops_from_a_site`, `the_register_is_changed_from_there_wherever_the_arbiter_is` and `and_at_a_server_there_that_reaches_only_its_neighbours`.

**Cost.** More requests while a release is made with a server down, and while a change waits for an arbiter.
