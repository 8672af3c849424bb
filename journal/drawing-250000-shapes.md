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

## On a quiet machine

The figures above misled us. Rerun alone on 32 cores, the same commit opened in 2.4 to 2.9 s, not 5 to 6.6, and a frame's script took 5.3 to
6.2 ms at p50 and 10 to 35 ms at p99. The benchmark was also counting about 1 ms a frame (on the busy machine) of Playwright's own scripts,
which it runs in the page at each move of a drag. It now sends moves straight to the browser.

A profile of a drag on the busy machine, in ms a frame:

| | before | after | what changed |
|---|--:|--:|---|
| sweeping the index | 1.2 | 0.1 to 0.2 | see below |
| painting the whole-hull image | 2.0 | 0.7 | probes, and a late frame skips it |
| halos of what moves | 0.9 | 0.1 | one `fillRect` each when there are many |
| storing each step in IndexedDB | 0.3 | under 0.06 | four times a second while a server is there |
| the page's handling of news | 0.8 | 0.1 | a drag sends values, not the panel; counts go once a second |
| `toLocaleString` | 0.25 | 0 | one `Intl.NumberFormat` |

Reading a shape cost 600 ns, nearly all cache misses, and colleagues keep 120,000 of them moving, so "read what is stale" never ended and
spent most on what nobody saw. The index now reads what edits name, then what is near the view, and takes a far chunk's movement from two of
its shapes. The price is that a lone shape, pulled into view from far away by a constraint, waits for the long round. Before, every shape
waited for a round, a colleague's new one included, but the round was shorter.

On the quiet machine that, with the solver's work on cuts, gave a p50 of 4.6 ms, and a p99 within 8 ms in 13 of 24 drags.

## What did not help

| guess | measured |
|---|---|
| Loading is slow because V8 runs it in baseline code | With that compiler off, loading took 2.4 to 3.2 s, not 2.0: the wait for optimised code costs more |
| Fat LTO and one codegen unit | 1.95 to 2.02 s, against 1.96 to 1.99 |
| The pauses between frames come from sharing cores with nine servers | With Chromium on eight cores of its own they stayed. In them the worker is mostly idle, and gets no frame from the browser. We do not know why |
| Less garbage in each frame would make memory flat | It did not: 516 MB at minute 6, 519 at 21 and 530 at 30. The early rise is largely garbage. After 80 s of dragging, V8's young generation was 30 MB and Blink's heaps 50 MB, of which 13 were live. Playwright adds about 15 MB. The late rise is not explained |

The tab's memory and its time to open are now set by the core: about 250 MB of layout, and 2 s to load it. We found no way to meet either target
from the editor's side. Interning priorities, the first cut that we costed, would by our estimate save about 13 MB of the 130 that are needed.

[Bringing a tab within its memory and its frame](a-tab-within-its-budget.md) takes up these misses.
[A screen that is never stale](a-screen-that-is-never-stale.md) replaces the swept index.
