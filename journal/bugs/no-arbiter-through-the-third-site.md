# No arbiter through the third site

**Found by** the model tester `record`.

**How it showed.** With a server down at each site, and two sites joined only through the third, no arbiter was elected.

**Cause.** The old arbiter's site had an uncommitted entry, so it refused its votes to the middle site. It reached too few servers to win itself.

**Fix.** A server whose log is better than those of all its peers that could win asks for votes through a peer. Entries never go that way. So once elected it hands its log to the middle site, and steps down.

**What failed.** Letting any server without a leader do so: badly connected ones took turns at winning for ever. The simulator also found that a peer with a hung disk must not count as one that could win, and that
where one site has most of the servers, an arbiter that hears only that site never rules. It now makes way.

**Tests.** `lasting.rs` in the server's scenarios, and the simulator. **Cost:** reports say whom a server does not reach, and how good its log is.
