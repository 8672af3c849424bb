# A command that chose a full server

**Found by** the model tester `stall`. It came with [the status of a full node](a-full-node-that-looked-dead.md).

**How it showed.** While the first server in the file was at its limit of connections, `loft user remove`, `user add` and `release create` failed every time.

**Cause.** Commands pick a server by its status. A full one now gave that, was picked, and closed the request unanswered. A request that may have been acted on goes to no other server.

**Fix.** A server that says it is full is picked last. It can fill up after it is picked, so it also answers a `POST` with 503, and the command goes on to the next.

**Tests.** `commands_pass_over_a_server_at_its_limit_of_connections` and `a_full_node_says_that_a_request_to_change_something_had_no_effect`.
