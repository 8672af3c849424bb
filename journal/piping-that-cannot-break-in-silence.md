# Piping that cannot break in silence

## Problem

New users drew piping, moved things, and released it broken. Every constraint held all along. The tools had dropped a square tie whenever it
would be a cycle or a conflict, and equations cannot say "within", "outside" or "this way round" at all.

## What is held, and what is watched

| case | options | chosen |
|---|---|---|
| a square tie that clashes | Add a check only when the author's copy refuses the tie. Add one beside every tie. Add one beside the ties that can clash. | The last. The first misses a tie that is rejected later because of an offline colleague, perhaps after the tab has closed. The second gives a run of three pipes eleven more checks. Every tie of a new run has a fresh coordinate to compute, except the square of a single pipe that is attached at both ends, so only that one can clash. The joints of a pipe that exists already can too. |
| a ring's last tie | We expected it to close a loop, and to need a check. | It does not. Each side of a rectangle has its own group, so the ring is a forest. It was left open only because a run could not see its own pipes as ports. |
| a valve | An offset from the middle and a check. A fraction of the length. An offset clamped by `min` and `max`. | The clamp, with a check for a pipe that is too short. A fraction moves every valve whenever an end moves. The clamp has two costs: valves pile up at an end, so each pair on a pipe has a check; and the stored offset can lie beyond the end, so a drag starts from the offset that the valve shows. |
| direction | One check that the first pipe leaves outwards. One for each pipe that it stays out of the shape. | Both. With the first alone, a pump could be pushed onto the third pipe of its own run. The second pipe needs neither. |
| a second run | A constant offset from the port, or a share of the side. | A share, which stays on the side through any resize with no check. On a pump it also steps inwards to the outline. |
| a joint's check | `=` | A slack of 0.001 mm. Checks are exact, and a port at a share of a side may lie between two micrometres. |

One table holds each rule's text, and both writes and recognises it. So a check needs no stored title, and reads the same after an export.

## The seeded test

It draws runs, rings, branches and fittings among four tanks, pushes them about, and judges by plain geometry. A fault must be in the list, and
sound piping must give an empty one. Over 5,000 seeds of 30 steps it saw 206,971 pipes through equipment, 56,106 fittings off their pipes,
52,511 loose ends, 48,432 piled fittings, 1,282 slanted pipes and 36,197 sound states, counting a fault again at each step that it lasts.
With the tools' checks left out it fails on the first seed. It keeps 300 seeds.

It found three faults in the new code: a run from a tank back to itself went straight through it; a port on a tank of no height had no outside,
so the run turned inwards when the tank grew; and a run could not go round to reach a pipe from its far side. Four more failures were
gaps in its own geometry, such as two fittings of no thickness. The scripted tests found that the middle of a tank over 240 pixels wide, and the
middle of a valve on a pipe, did not mean that shape. The first left a run unattached, inside the tank.

## The list within a frame

The whole list is too slow for a frame, and an edit does not say what it moved, so the tab reads parts of 512 shapes in turn. The figures are
CPU time a frame in the browser benchmark: 250,000 shapes, 3,000 edits a second, dev-profile servers, eight drags of 4 s each, one run a row.
The layout had almost no checks. Other work kept the load average at 50 to 150, so the p99s say little.

| the list is read | p50, ms | p99, ms | first round, s |
|---|---|---|---|
| not at all | 4.2 to 4.3 | 5.5 to 9.9 | |
| a sure slice in every frame, and half of the spare time | 4.2 to 5.0 | 6.0 to 9.4 | 3.7 to 4.2 |
| in place of the index's slice in every fourth frame, and half of the spare time outside drags (chosen) | 3.9 to 4.5 | 5.4 to 13.5 | 1.8 to 2.1 |

We had thought that a slice inside the budget was free. But the index and the raster each have a sure slice too, so a third one only adds to a
frame that is full. The shorter round in the last row is probably the machine, since the change gives the list no more time.

## Pasting

A mirror, a scale or a bound depends on the origin, so a pasted copy jumped. Dropping such equations would lose the user's intent. Instead the
paste works out by how much each side grows. If that is a constant it goes into the equation's own constant, which leaves most equations as
they were. Otherwise each position is read as `(A.x - shift)`.
