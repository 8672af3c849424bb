# A ring of four sites

**Found by** the model tester `core`. **Still open.**

**How it shows.** With four sites and the links a–c and b–d down, every edit and verdict gets everywhere. `sync` and settlement wait until a link is mended, and `loft status` says so. No answer is wrong.

**Cause.** Peers pass on only the lowest of all sites' marks, and only whole answers to a `sync`. In a ring no server hears every site, so none has either.

**Why it was left.** No fix was tried. Both would have to be passed on for each site, with proof that each part is fresh and comes from a majority of the present servers. That is the code which keeps `sync` from
missing a saved edit, and the fault takes two failed links in a cluster of four sites or more.

**Test.** `settlement_goes_on_in_a_ring_of_four_sites` is expected to fail.
