# A full node that looked dead

**Found by** a model tester. It was a known issue with no test.

**How it showed.** A lone server had all the connections that it could take, and saved its copies' edits. `loft status` said that no server at its site took edits, and exited with 4.

**Cause.** The node closed every new connection, the command's too, and the command took silence for a node that does not save.

**Fix.** Beyond its limit a node has 32 spare places, out of the descriptors that it reserves. Each is for one request for the status or the metrics, and any other request is closed
unanswered as before. The answer says that the node is full, so the command exits with 3 and gives the cause. Of a site that is silent it now says that no server there can be seen to take edits.

**Test.** `a_node_at_its_limit_of_connections_says_so_and_that_it_saves`.

**Cost.** A full node does a TLS handshake before it closes a connection, on the one thread that strangers share.
