# Advice to empty a running site

**Found by** the model tester `oper`.

**How it showed.** A server restarted at a site that reached the arbiter only through the third. Everything went on, but `loft status` said that verdicts waited for three running servers,
and advised starting them "if need be on empty folders". The alert paged.

**Cause.** A server that cannot vote and has no arbiter took itself for the reason that there is none.

**Fix.** Reports say whether their sender follows an arbiter. If a peer does, nothing waits for this vote, and status says only that the server does not vote yet.

**Test.** `a_server_that_restarts_at_such_a_site_says_that_nothing_waits_for_its_vote`.
