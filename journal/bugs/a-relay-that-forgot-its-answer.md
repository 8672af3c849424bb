# A relay that forgot its answer

**Found by** the model tester `clients`; `access` found the hang and the lost 413 too.

**How it showed.** A relay answered `saved`, turned to a server that had just been cut off, and read the old value there. A move
that was drafted on it undid the saved one. A request that had gone to a server which then hung never ended. A third of oversized
bodies got 502 in place of 413.

**Cause.** The relay passed requests on and kept nothing: not what it had answered, no time limit, no count for each user.

**Fix.** Each request carries a vector of what the relay has shown or answered, and the server waits up to 3 s to cover it, or
says 503. The relay's own feed is not enough, since the answer can come before the feed does, so answers carry the server's vector
back. The relay probes the server of a long request, and ends the request after 5 s of silence. I did not end it when the relay
changes servers: relays also move to spread load, which would break a sound release or backup. The server reads on after an early
answer, so that its close does not reset the connection.

**Cost.** Three more messages to an engine's thread for each request through a relay.

**Test.** `a_request_waits_for_a_server_that_is_behind_its_relay_and_not_for_one_that_hangs` shows the server's half and the hang.
It was flaky at first: on a loaded machine a process answers for a while after SIGSTOP.
The stale read itself is a race, which only the tester's script shows.
