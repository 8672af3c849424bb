# A restart that waited for a sleeper

**Found by.** A tester, with `operator-restart-hangs-on-layout-that-came-to-rest`.

**How it showed.** `loft cluster restart`, and every later upgrade, waited for a resting layout to come back.

**Cause.** A server that came to rest while it held its leave left a last status that said it was restarting, and its machine repeated that.

**Fix.** A server at rest is never restarting.

**Test.** `a_server_that_came_to_rest_while_its_machine_was_leaving_is_back`.

**Cost.** None.
