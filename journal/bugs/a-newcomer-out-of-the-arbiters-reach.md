# A newcomer out of the arbiter's reach

**Found by** the model tester `oper`.

**How it showed.** While two sites were joined only through the third, `loft cluster replace` at one of them waited for the heal. It said that a running server had yet to start.

**Cause.** The arbiter takes each step on what it has heard itself. Everything else went on through the third site, so it saw no reason to make way.

**Fix.** While a change waits, an arbiter makes way if a voter reaches all that it does and more. Passing on each fact that a step needs would have made every safety condition depend on hearsay.

The tester `stall` showed that any other broken link at that voter defeated this, as when one server at each site is cut off from its neighbours. Now it is enough that the voter reaches more of the sites that change, and a majority
of all voters. No two servers can each look better to the other, since one that reaches more of all reaches no fewer of those.

**Cost.** An election or a few, 5 s apart, until one falls to the third site.

**Tests.** `a_server_is_replaced_at_a_site_that_the_arbiter_reaches_only_through_the_third` and the two after it.
