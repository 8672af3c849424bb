# A screen that is never stale

## Problem

The index of [drawing 250,000 shapes](drawing-250000-shapes.md) was marked stale at each change and read again a slice at a time. Under load
it never caught up. A shape that a constraint moved into view came up to 10 s late, and with the whole hull in view the image of the small shapes
lagged the symbols by up to a second. Our test had missed it, because its follower was made beside its leader and so shared a chunk with it. The
browser test now makes them 8,000 shapes apart, and on the old index it sees the leader in a frame without its follower.

Every figure here is from a 32-core machine at a load average of 70 to 290, with software rendering. They are CPU times, which that load
still stretched: one native benchmark gave medians 3 to 5 times apart in two runs a minute apart. Only large differences mean anything.

## What a frame must do

While one block is dragged and colleagues pull at another, about 60,000 shapes move in each frame, and 50 small edits arrive.

| view | what must be read and drawn | floor, by estimate |
|---|---|---|
| 20 m wide | the bodies that moved, 3,900 bounding boxes, and the shapes in view. Nothing for each shape that moves out of sight | 0.1 ms for the index, then the canvas calls |
| the whole hull | each moved shape that leaves a pixel, since even a move of a millimetre changes some pixels, and the tiles under them | 0.3 ms, at 5 ns to place a shape and 5 to paint it |
| the whole hull, panning | every shape that leaves a pixel, and 6.4 MB of image | 2 ms |

## Knowing what moved

The earlier journal rejected an index that is told what moved, because listing 40,000 values gives back what the solver saves. That is true,
and the mistake was to think that it must list values. Each value is something fixed plus the origin of one body, its *mover*. The solver's log lists movers,
and lists an attribute only when its mover or its fixed part changes. That took a line at each of ten places, and is off until something reads it. It replaced a ring of
touched shapes that every native copy had been filling for nothing.

The solver's tapes became pages, and its planning was rewritten, while this was built. One hook had to move. The solver's seeded tests
keep a copy of every value from the log alone, so a change that bypasses it fails there.

| the index | ms a frame in Chromium | verdict |
|---|--:|---|
| reads each shape that a mover moves | not timed alone. A block's first move, which does that, takes 12 natively | only the first move |
| holds whole values, each tagged with its mover, and adds the distance to them in a flat pass | 1.3 to 1.7 | built first. It passes over 2 MB of shapes that nobody sees |
| holds values relative to the mover, and only widens the boxes of its chunks. A search measures a box again when it meets it | 0.35 to 0.5 | kept |

A coordinate is 48 bits of micrometres above a 16-bit track number. Whole millimetres would have been smaller, but their rounding would depend on how a value is split
between offset and origin, and a frame would no longer equal one drawn from nothing. A size, bore or colour that a mover changes is read again at each move, which keeps a chunk's
greatest girth exact. So a ripple through 40,000 widths costs what reading them costs.

## The image of a crowded view

Blending depends on order, so a part of the old image could not be painted again without clipping all that overlaps it. Now a pixel is one byte, strength
above colour, and the greatest wins. Painting a shape twice changes nothing, so a damaged tile is wiped and whatever meets it is simply painted again. Dense
places no longer look darker than sparse ones. The bytes take 1.6 MB where the colours took 6.4, which pays for the wider index.

| the whole hull, in a drag | ms a frame in Chromium |
|---|--:|
| each chunk that meets a damaged tile is placed and painted from the index | 5.0, and 0.7 to hand over the pixels |
| each chunk keeps its strokes. Only a changed one is placed, skipping shapes too small to show, and only strokes that differ do damage | 1.2, and 0.2 |

These two rows are of different blocks, and the second includes the change of index above. We had guessed that small edits would be nearly free in the first. But a tile of 32 pixels
is 22 m of deck, and the chunks that meet it hold thousands of shapes.

## Where it stands

`npm run bench`, or its drags alone: script in a frame, in ms of CPU time, over the four blocks.

| | load average | working zoom, p50 / p99 | whole hull, p50 / p99 | WebAssembly heap on opening |
|---|---|---|---|---|
| swept | 84 to 129 | 4.6 to 5.6 / 8.9 to 14 | 4.6 to 4.7 / 7.4 to 8.8 | 156 to 163 MB |
| swept | 318 to 370 | 4.1 to 4.6 / 9.8 to 14 | 4.1 to 4.4 / 7.0 to 9.1 | 161 MB |
| following | 140 to 164 | 4.8 to 6.4 / 9.8 to 17 | 5.9 to 7.7 / 15 to 19 | 149 MB |
| following, as committed | 98 to 154 | 4.1 to 4.7 / 9.5 to 13 | 5.5 to 7.5 / 14 to 18 | 149 MB |

**The target of 4 ms at p99 is not met in these runs, and the whole hull costs more than it did.** The swept index did less whenever a frame was late, and
this one always does all. The last two rows also have other changes, to the solver and to sending, so they are no clean comparison. In a profile at working zoom, a mean frame had 0.9 ms of
merging, 0.8 of canvas calls, 0.5 on the page's thread, 0.4 of listing symbols, and 0.4 of the index. The slowest frames had no one cause: finding whose edit
displaced whose took up to 4.5 ms, solving 4.6, the image 6 and the index 3.4. A drag's first frame still walks all that it will move, in 7 to 15 ms.

`cargo run --release -p loft-bench --bin frames` times the model without a browser, and checks the last frame against one drawn from nothing. At a load of 200, in µs at p50 / p99:

| | index | symbols | image |
|---|---|---|---|
| working zoom, dragging | 106 to 243 / 575 to 1,051 | 101 to 230 / 262 to 521 | |
| whole hull, dragging | 207 to 848 / 1,519 to 1,760 | 217 to 383 / 490 to 607 | 1,204 to 1,806 / 3,004 to 3,479 |
| whole hull, panning | 275 / 1,092 | 383 / 566 | 9,718 / 13,410 |

So the index is near its floor and the image is four to six times above it. What is left to try:

- A pan places every shape again. If the image's origin were kept on whole pixels, a pan could shift it and paint only the edge.
- Placing a shape is four 64-bit multiplications with clamps, which WebAssembly's SIMD could do at once in 32 bits relative to a chunk.
- The first move of each block in a tab reads all its shapes. Doing that on opening would cost every opening for what few will drag.
