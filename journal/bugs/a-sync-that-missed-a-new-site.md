# A sync that missed a new site

**Found by** the simulator, in one of 3,000 seeds that change servers.

**How it showed.** A site was added. Its servers alone heard of the ruling that ended the change, and saved an edit. A `sync` elsewhere ended without it.

**Cause.** The arbiter makes sure that a majority of an old site knows of the overlap, so that every `sync` comes to know of it. But during the overlap a `sync` asked only the sites that had old servers.

**Fix.** From the overlap on, it asks the new site too. **Test:** `sync_waits_for_a_new_site_from_when_it_could_learn_that_it_saves`. **Cost:** `sync` waits for a new site a moment sooner.
