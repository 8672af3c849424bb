# Drawing 250,000 shapes while they ripple

## Problem

A tab is a full copy. It has to merge 3,000 edits a second, draw at working zoom and with the whole hull in view, keep every
main-thread task under 50 ms, and not rebuild an index when one drag moves 40,000 attributes.

The figures here are from Debian's Chromium or Node 20, with no GPU, on a 32-core machine whose load average was 60 to 125.
They are wall times, good for comparing with each other and not much else.

## Where the copy runs

Loading the full layout is one call of 3 s or more, and a digest one of 0.9 s, so the copy had to be in a worker. The question
was what else went with it.

| option | verdict |
|---|---|
| The worker sends display lists, and the page draws and handles gestures | Every hit test and drag step becomes a round trip, and each gesture state has to cope with late answers. Not built. |
| Gestures, camera and an `OffscreenCanvas` in the worker too | Built. Gesture states call Rust synchronously. The cost: whatever stalls the copy freezes the canvas, though not the panels. |

## The index

| option | verdict |
|---|---|
| Read every shape from the layout in each frame | 63 to 92 ms. We had guessed 15 to 25: a value is several dependent cache misses. |
| An R-tree or grid, told what moved | The solver moves a rigid group by changing one number, and does not know which shapes that was. Making it list them gives back what it saves, on every solve, for up to 400 ripples a second. Not built. |
| A flat copy of the bounds in chunks, marked stale in constant time and read again within a budget | Built. |

The index may lag, so it only proposes shapes, and all that is drawn as a symbol or hit is read live. The price is that on a
huge layout a shape that moves into view can appear late. Chunks that changed lately, or that a drag is about to move, are read
first.

## Crowded views

| whole hull in view | for each image |
|---|---|
| Canvas2D, one `fillRect` for each of 250,000 shapes | 131 to 172 ms |
| Our own blend into a pixel buffer, from the index | 24 ms |
| The same without sub-pixel fittings, and with signed float conversions | 15 ms |

Even 15 ms does not fit a frame, so the image is painted in slices, and the last finished one is shown under the present camera.
This is deferral, and the frame times must be read with it in mind: in a whole-hull drag of 30,570 shapes the image was replaced
only 2 to 4 times a second on the loaded machine, while the dragged shape and all large ones were drawn in every frame.

## What we got wrong

- The first frame of a large drag took 40 to 60 ms, because three separate pieces of code each walked all that it reaches. One
  walk takes 20 ms for 30,570 shapes.
- Background work had a deadline, but drawing came after it, so every frame was over budget. They now share one.
- Each write to IndexedDB caused a second merge and solve outside the frame.
- A frame line with 1,746 constraints drew its first 60 as a heap of labels, and listing them again every 200 ms cost 7 ms in the
  middle of a drag.
