# A query that outlived its request

**Found by** a tester, with `access-one-query-blocks-exports-and-freezes`.

**How it showed.** A viewer's query with 200 `like` conditions timed out. For minutes after, every export, digest and freeze at that server did too.

**Cause.** A server has one clone for long work, and two turns for work on releases. Nothing could stop a query that held one. The queues went by arrival, so one user's 32 requests all came first.

**Fix.** Every `where` parameter is on a leash that is cut when its route is dropped. A cut query gives wrong answers quickly, and by then nobody can read them. Each user has one place in each queue, and work keeps its request's
place among its user's. A read that has kept another user waiting for 2 s, and whose query has taken 2^28 steps, is ended with 429.

| considered, and not built | why not |
|---|---|
| Refuse any query past a cost | It would refuse large honest ones at an idle server |
| End whatever holds the clone too long | An export of a million shapes is long, and must finish |
| A second clone for queries | It doubles the memory, and a freeze has a query too |

**Tests.** `the_work_of_a_query_ends_with_its_request` covers `find`, exports, bills and releases. It and `a_costly_query_gives_way_to_another_user` used to get 504 for a digest.

**Left.** Work that is one pass over the layout, such as writing an export, still runs to its end. It holds up each other user once. Queries in an editor's request bodies have no leash.
