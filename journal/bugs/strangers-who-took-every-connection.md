# Strangers who took every connection

**Found by** the model that wrote the limits on [floods](../floods.md).

**How it showed.** Sixteen addresses with 512 idle connections each filled a node. It then refused users and its own peers.

**Cause.** A full node refused the newcomer, whoever held its places.

**Fix.** It hangs up on the oldest connection that has not signed in, from the address that has most of those, if that is more than the newcomer's
has. That reaches a WebSocket that has sent no hello too. Keeping places in reserve was simpler, and only raised the number of addresses needed.

**Still open.** Strangers can keep out a user at their own address, since nothing tells them apart before one is let in. Handshakes have no rate
limit: one for each address would hold up a restarted server's peers behind the same router, and would do nothing against many addresses.

**Cost.** An atomic check at each read. At a full node, a token's HTTP request can be cut off if its address has the most connections.

**Tests.** `strangers_…` in `crates/link/src/listener.rs`. The shared address is expected to fail. The cost of handshakes has no test, since it would be one of timing.
