# Two ways to join slowly

**Found by** the simulator, as a change of servers that had not ended after a minute. Neither loses anything.

## A neighbour's claim that could not help

In seed 3000132000 a new server stood at ruling 13 while the others reached 700. I first blamed its stale request to record a fork, which came every 100 ms and was refused each time. That only supplied the traffic.
Printing what it made of each peer showed that it asked nobody for anything:

- Its neighbours had merged patches, so their logs did not reach back to it.
- It wanted no patch from them, since another site's log would do.
- It did not ask that site, since a neighbour was fetching from there, and one at a site fetches for all. Under steady traffic that claim never ended.

| option | result |
|---|---|
| Take a neighbour's patch when it is not this server's turn | Every brief wait for a turn would become a merge, which skips items that the log must then get back |
| **Only a neighbour whose log reaches back to this server can claim its gaps** | Chosen. It is one condition, where turns are taken |

**Test.** `a_server_does_not_wait_for_a_neighbour_that_fetches_if_that_ones_log_cannot_help_it`. Its first version passed without the fix: the server heard its neighbours first, and took a patch before it knew of the other logs.

## One volume for each round trip

In 3000130688 and [3107328029](two-seeds-that-stay-open.md) the past was in hundreds of tiny volumes. From level 8 a request names up to 16, and the answer has as many as fill a window. A server whose disk is cramped still asks for one.

**Test.** `a_distant_site_joins_though_the_past_is_in_many_small_volumes`, which had been expected to fail.
