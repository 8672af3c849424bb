# The first clocks that a server hears

**Found by** the model testers `disks` and `core`.

**How it showed.** One site's servers restarted with clocks a year ahead, or one server restarted beside two such. No site was cut off, yet the whole cluster's time moved a
year ahead for good, and an offline laptop's later edit lost to an earlier one.

**Cause.** A server served as soon as its own site had answered, and told copies the median of the three clocks that it had heard by then. One edit with that time takes everybody along.

**Fix.** A server waits to serve until a majority of all servers' clocks agree, or it has heard them all. It gives up after 2 s if those that it has heard agree, and after 10 s if not.
A median of five would not do, since three of those can be the wrong ones.

The model tester `gate` broke the first fix: the wait was counted from before the server read its folder, so a slow start skipped it. It now counts from the first poll, as does the wait for its own site.

**What I weighed.** Telling a cautious time meanwhile, the last edit's plus the uptime, needs no wait. But after a power cut with right clocks, the first edits would be stamped too
early by the whole outage, and lose to older ones from other sites.

**Test.** `a_server_tells_no_time_that_only_a_minority_of_clocks_have`. **Cost.** A start takes one round trip between sites, and 2 s while the site is cut off.

## What no fix removes

- **A site that starts while it is cut off, with all its clocks ahead.** It sees just what it would after an outage of that length, and must save without the other sites.
- **An offline copy whose clock runs fast.** A sleep [is now counted](a-laptop-that-slept.md). It has no other clock, and an edit's time never changes once it is made. At 100 parts in a million, a day offline is 9 s.
  Restamping the unsent edits on return
  would give one edit two identities, since a copy of the folder may have delivered it.
