# A release through the third site

**Found by** `loft chaos --faults lasting-detour`, on its second run. The first had happened to ask the site in the middle.

**How it showed.** Two sites could not reach each other, and both reached the third. `sync` went on, but a release at either of the two failed after 90 s, every time.

**Cause.** Edits, votes and `sync` had each been taught the way round. The server that leads a release asked every other for its finding directly. And a change to the register, which a release and a new user both need,
was sent only straight to the arbiter. The test for the first found the second.

**Fix.** For a server that is out of its reach, it also asks those in reach to ask. With no arbiter in reach, it asks its peers to hand a change on.

`loft status` also said that verdicts wait at such a site, which they do not. It now says only what the site is cut off from.

**Test.** `a_release_is_made_at_a_site_that_reaches_another_only_through_the_third`, and `the_register_is_changed_from_a_site_that_reaches_the_arbiter_only_through_the_third`.

**Cost.** While a release is made with a server down, each other server gets a request about it every 100 ms.
