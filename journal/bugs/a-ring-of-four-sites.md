# A ring of four sites

**Found by** the model tester `core`.

**How it showed.** With four sites and the links a–c and b–d down, every edit and verdict got everywhere. `sync`, exports, releases and settlement waited until a link was mended.

**Cause.** Peers passed on only the lowest of all sites' marks, and only whole answers to a `sync`. In a ring no server hears every site, so none had either.

**Fix.** Both now go site by site. A report carries each site's mark. A peer that cannot yet answer a question gives the *share* of each site that it reaches and the asker does not.
The answer is the union of one share for each site, and a server works out its own shares with the same function.

**Why marks are safe.** The claim for one site is the one that was made for all: a majority there has reached this time, with edits that are all in my `accepted`. It counts, as before, only once those edits are visible here.
The lowest of them is then a true lowest mark. A site that has just been added no longer gets a mark from peers that do not know of it.

**Why shares are safe.** A direct answer was safe whichever majority of each site reported, provided that each report came after the request, after the roster was committed, and from a witness that knew no newer roster.

- A peer counts only reports that echo one of its own from after the question came, and after it adopted its roster. A share counts only for requests from before the question was put, and only in the run that put it.
- A share counts only under the roster that it was counted by. Otherwise a site could be retired between the shares, and its edits be in none. So the reports behind a full set of shares meet the conditions above.
- A share needs only its own site's reports. It bounds that site's streams as before, and has all that those servers showed, their rulings, and all that they hold of sites that are gone.
- Two shares of one site are narrowed to what both have. If every choice of majorities names a batch, then at some one site every majority names it: otherwise a choice could be put together that does not.

A question is given up for a new one only once its shares are all visible. A first share may name a batch that can never be saved, and needs time to narrow.

**Left open.** A share makes one hop. Passing shares on would need a peer's own question to be newer than the asker's, and two peers can each wait for the other to renew theirs.
It takes a ring of six to stop `sync`. `a_sync_ends_in_a_ring_of_six_sites` is expected to fail.

**Tests.** `settlement_goes_on_in_a_ring_of_four_sites`, `every_sync_in_a_ring_…` and `what_the_far_site_said_for_one_sync_…` in the server's scenarios. The simulator has seeds with a ring.

**Cost.** A report has 8 bytes more for each site, and one vector for each site out of the receiver's reach while a `sync` waits there.
