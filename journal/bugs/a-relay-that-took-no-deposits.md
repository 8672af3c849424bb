# A relay that took no deposits

**Found by** the author of [deposits](saving-unseen.md), from the code.

**Cause.** A relay refused a depositor, and a copy never asked one. So a copy that was cut off from the servers, and not from a relay, could not save while its site had no majority.

**Fix.** A copy tries a relay after every server. The relay joins the connection to a server of its site, as a machine does, and has no part in the protocol. The simulator's relays still refuse, which a copy must bear in any case.

**Tests.** `a_relay_passes_a_depositor_on_to_its_sites_last_server` and `deposits_go_to_a_relay_once_every_server_has_failed`.

**Cost.** One more attempt in each round that fails.
