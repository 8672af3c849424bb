# A deaf site that kept winning

**Found by** the model tester `core`. It came with [elections through the third site](no-arbiter-through-the-third-site.md).

**How it showed.** With a minority down at each site, and one site's messages to another lost, verdicts and `sync` waited for 13 to over 64 s. Status named an arbiter nearly all the while.

**Cause.** Only a server whose log is in the way asks for votes through a peer, but every vote for a server out of reach went back through one. A site that was heard, and could not hear, asked
directly and won. It heard no majority, stepped down and stood again.

**Fix.** A vote goes through a peer only if it was asked for that way.

**Test.** `a_site_that_is_heard_by_a_majority_and_hears_none_is_not_elected`. Its first form passed without the fix: it looked for an arbiter in office, and these never get that far.
The simulator's lasting cuts were all two-way, and half are now one-way.
