# The generated ship and its traffic

**Problem.** Every figure depends on one layout and one script. They need exact counts, no cycles, ripples of a stated
size, and to look like a ship at 300 shapes and at 250,000. An hour of script is 10.8 million lines.

## Constraints come from the drawing

A pen draws pipes and equipment, and each stroke ties its new attributes to the point that it starts from, with the constant
read off the geometry. A new attribute is in no group, so groups are trees by construction and every equation holds. A closed
loop (twin pumps, a bypass) is finished by a pipe that is tied at both ends and not squared, since squaring it would be a cycle.
The independent checker passed the first output, at every size tried.

For exact counts, the hull is lengthened until it has a few shapes too many, and flanges, gauges and valve tags are thinned
evenly. A full ship has room for about 811,000 constraints; text and size links are thinned to reach 700,000.

A ripple's 40,000 attributes include the valves, flanges and tags that ride on the block one way, because that is how the
editor attaches them. So the two-way group itself is smaller than 40,000. That choice found the first bottleneck. One copy,
applying and solving each edit of the full script, on a machine that was busy with other work:

| | first solver | with one-way followers carried along |
|---|---|---|
| a rigid ripple, median | 7 to 8.6 ms | 1 µs (p99 16 to 37 ms) |
| a resize, p99 | 22 ms | 27 µs |

The resizes were a surprise: inside a block they changed 2 to 24 attributes, and cost as much in total as all the ripples.

## Slots, not arrivals

Starting gestures at random gives a rate that is only right on average, with a ramp at each end (reasoned, not built). Instead
there are exactly `rate` slots a second, at random times within each 50 ms. A slot takes the step that is due, or starts a
gesture if none is. The count is exact and no concurrency has to be tuned. The cost: the total rate is even from one 50 ms
to the next, and only who edits what is uneven. Bursts come from laptops, joiners and faults.

Drags write absolute positions near the generated ones, and whatever is removed is put back by the same client, so two sides
of a partition cannot both restore it. After 1.2 million edits on 2,000 shapes, the counts were exactly the original ones, 0.09%
had been refused, and the part of the drawing that was rendered still looked right.

An hour of script takes 19 s and 222 MB to write, nearly all of that memory being the layout.

## Mistakes

- The generator's count of a ripple was one more than the solver's. A `min(a, b)` formula depended on the dragged bulkhead
  without changing. The formula now reads only what it follows, and a test holds the two counts equal.
- Joiners first began to edit at the moment of `join`, which would have put the time to open into `local_ms` and `visible_ms`.
  They now wait up to 10 s.
