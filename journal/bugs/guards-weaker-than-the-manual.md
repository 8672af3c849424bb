# Guards that were weaker than the manual

**Found by** the model testers `access`, `operator` and `files`.

| how it showed | cause | fix | test |
|---|---|---|---|
| The secret alone opened the servers' own routes, through a relay | The relay shows its certificate for any caller | Those routes want a present server's certificate | `new_nodes_are_given_certificates_and_a_restart_drops_new` |
| A removed relay's certificate was sent the register | Only the relay's own program stopped it | The door looks at the roster, and tells the relay, which exits. A server with an older roster only says to wait | the same |
| A removed relay came back for good | A new relay had been given its name | Names are not used again | the same |
| A viewer took a colleague off every list | Anybody could say hello with her id | A node hashes the id with the user's number and a key | `nobody_can_take_a_colleagues_place` |
| Nodes took TLS 1.2 | Another dependency switched it on in rustls | The version is stated | `a_node_takes_no_older_version_than_1_3` |
| A browser that trusted the authority trusted its key for any site | It had no name constraints | Browsers get a second certificate of the same key, with constraints. Putting them in the cluster's own would have barred new hosts for good | `browsers_trust_the_key_only_for_the_clusters_hosts_and_a_renewal_keeps_those` |
| A wrong method or path got no JSON; an import that did not fit got 400 | The router's own refusals; the reason was dropped | Both are mended where the API answers | `any_route_ends_at_its_timeout_and_refuses_in_json` |

**Cost.** Browsers need the file again when a node is added outside the known domains. No browser was tried with the constraints;
rustls and OpenSSL were.

**Not fixed.** A request whose head is over 32 KiB gets a 431 with no body, from the HTTP library, which has no hook for it. Raising
its limit and refusing in our own code would only move the line. A stranger's TLS handshakes still have no rate limit: a whole
office may share one address, so a limit that stopped a flood would also stop its people's return after an outage.
