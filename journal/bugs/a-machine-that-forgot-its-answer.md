# A machine that forgot its answer

**Found by** testers (`record-machine-read-misses-own-saved-edit`, `api-relay-read-misses-own-edit-on-second-layout`).

**How it showed.** With no fault, a machine said `saved`, and its next read lacked the edit. A move that was drafted there wiped out the saved one.

**Cause.** A machine drew a server for each request. [The relay's fix](a-relay-that-forgot-its-answer.md) lived in the relay, and knew one layout.

**Fix.** `shown::Answered` keeps a vector for each layout, and relays and machines both pass every request through it, even to a machine's own child, which may come and go. A machine stays with the server that last answered, so it seldom waits.

The relay forgot its vector after 60 s, in case that was lost for good. A cut of over a minute thus still took a read back. Nothing expires now. A server that lacks the vector for 500 ms makes a `sync`, and if that ends, the rest is lost.

**A wrong guess.** Only nodes were allowed the header. But a machine passes requests on without its certificate, on purpose. So any user of the layout may send it. It delays only that request.

The vector was in memory, so [a restart lost it](an-address-that-restarted-and-forgot.md).

**Test.** `a_machine_never_answers_from_a_server_that_lacks_what_it_called_saved`. **Cost:** two more messages to the server's thread for each request to a layout other than the first, and 503 where the answer would have been stale.

**Two faults of the fix,** which a tester found. A machine stayed with a server that answered only 503 (`depot-machine-sticks-to-a-server-that-cannot-save`). A failure now ends that.
And saving waited for the vector too, so nothing was saved there while the site that had last answered was dead (`depot-machine-refuses-a-layout-while-one-site-is-dead`). A save now waits only for its draft's own vector.
