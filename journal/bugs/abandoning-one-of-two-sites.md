# Abandoning one of two sites

**Found by** the model tester `ops`.

**How it showed.** With sites of five and three, the smaller went. `loft cluster abandon-site` waited for ever. Its order stayed in the register, and threw the site out when it was repaired.

**Cause.** Where one site has most of the voters, a ruling and a hand-over both wait until a second site holds them. The command counted only servers.

**Fix.** It is refused at once unless two sites stay, and names the way out: start the site's servers again, on empty folders if need be.

**Rejected.** Making it work. The order is itself a ruling, queued behind others that wait for the dead site. It would need a way round the log to the arbiter, and a second rule for when a ruling is safe.

**Test.** `a_site_is_abandoned_with_its_relays_only_if_the_rest_are_a_majority`.
