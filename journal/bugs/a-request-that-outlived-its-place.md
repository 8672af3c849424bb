# A request that outlived its place

**Found by** the model tester `access`.

**How it showed.** A viewer who did not read its answers took a server from 218 MB past 2 GiB. One who gave up on `history` early
left 531 threads. Unfinished requests through a relay took all of a server's connections for good.

**Cause.** A request gave its place back when its route returned or was dropped. Its answer, its thread and its connection stayed.

**Fix.** One layer watches every API request. The place goes with the answer's body, and through a task-local into any thread
that the route starts. Places alone would still allow 32 answers of 75 MB, so a user's unread answers also have a budget. The body
is handed over in copies of 64 KiB, since a slice would keep the whole alive in the HTTP library after the place had gone. Any
connection that takes nothing for 60 s is closed. A relay counts each user's requests, and no longer exempts a token's connections
from the limit for one address. The same layer ends any route at a stated `timeout_ms`.

**Cost.** One more copy of each large answer.

**Tests.** `crates/api/tests/api/oversight.rs`, and `an_answer_that_is_not_read_is_dropped`.
