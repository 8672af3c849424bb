# Where the time goes

**Questions for separate machines.** One machine cannot hold 1,500 full copies of a million shapes, and its copies wait for each other's cores.

1. The busiest layout of the group took 700 to 1,900 ms. Is that the servers, the relays, the copies' hosts or the paths?
2. Does it stay within 10 ms of those machines' bare round trips, also while a rack loses power?
