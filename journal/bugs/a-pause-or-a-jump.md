# A pause or a jump

**Found by** the model tester `break`, who was asked to break [the fix for late readings](a-time-that-was-read-late.md).

**How it showed.** Both clocks of one relay, or of one server of nine, jumped an hour ahead. The whole cluster's time followed for good, and an offline edit lost to an earlier one.

**Cause.** Servers kept every peer's clock, and the newest edit's time, as an offset from their own monotonic clock. So a jump of that moved them all. The fix for pauses had just made relays trust
theirs too, "as a server does", which was the wrong model to copy.

**Fix.** No node can tell a pause from a jump by itself, so it asks.

- A relay that has lost count drops its connections. The first message on a new one is fresh.
- A server keeps both bounds for each peer, until a report that echoes a later one narrows them. Between the two medians it goes by most of its own site, which answers even in a cut.

**Cost.** A relay that stalls for over 4 s sends its copies elsewhere, where most will have gone anyway. At a site of one server, a jump still counts until other sites answer.

**Tests.** `a_server_whose_two_clocks_jump_keeps_to_the_time` and `after_a_pause_or_a_jump_of_its_clock_a_relay_tells_only_a_time_that_a_new_connection_bears_out` fail without the fix.
`a_site_that_is_paused_as_it_is_cut_off_counts_the_pause_even_in_a_time_that_was_pushed` guards the other side.
