# The busiest layout, old and new on the same machines

**Questions for separate machines.** One machine cannot hold 1,500 full copies of a million shapes, which take 900 GB.

1. Is the busiest layout within twice its limit, and is it quicker than 0.6.0 on the same machines? [Earlier tables](where-the-time-goes.md) were of other hosts each time, so they showed neither a gain nor a loss.
2. Does it lose nothing when a rack loses power during the load? That fault has fallen after the load twice.

The smallest cluster that answers them has that layout alone: six sites 80 ms apart, each with three servers' machines of six cores, and eight hosts of eight cores for copies.
