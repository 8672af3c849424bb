# A client's inbox had no mentions

**Found by** a tester, with `api-client-inbox-has-no-mentions`.

**How it showed.** `loft client` listed no mention, and refused to dismiss one.

**Cause.** Only the API read the threads, and knew the form of their entries.

**Fix.** That form belongs to `Mention`, and the client uses it.

**Test.** `a_clients_inbox_has_its_users_mentions`.

**Cost.** Each `inbox` request reads the threads. A client that has reached no node does not know its user's name, and lists none.
