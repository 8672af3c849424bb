# Bringing a tab within its memory and its frame

## Problem

At full size and 3,000 edits a second, a tab opened in 2.9 to 3.5 s at 400 MB, reached 516 MB in six minutes and went on rising. Its p99
frame passed 8 ms in 11 of 24 drags, mostly when the browser gave the worker no frame for 0.12 to 0.44 s. We had blamed the software
compositor for those pauses, and our drawing for the garbage.

The core was shrunk at the same time, from 312 MB of heap to 131, and its load made twice as fast. That is nearly all of the gain in
opening, and in memory at opening. This page is about the rest.

## Where the memory went

Chromium's memory dumps, on opening and after eight drags, and after six with the change below:

| MB | on opening | after 8 drags | with bundles, after 6 |
|---|--:|--:|--:|
| the worker's young generation | 2 | 41 | 7 |
| Blink's objects in the worker, of which `MessageEvent` was the largest kind | 1.9 | 13.8 | 2.0 |
| the tab's rise since opening | | 104 | 54 |

Drawing made most of the garbage by volume, 4 MB a second against 0.3 for messages. But it dies young. Each WebSocket message leaves
objects that survive until a full collection, and the young generation grows with what survives. A node sends a lightly loaded feed
every 0.1 ms for each copy, so a tab could get a thousand messages a second, and merged them sixty times.

| option | verdict |
|---|---|
| Space out the whole feed | It would delay native copies, whose time to the last copy is the number that counts. Not built |
| `WebSocketStream` | Chromium alone has it. Not built |
| The node joins a tab's frames, at most every 12 ms | Built. The feed is still encoded once. A tab sees an edit up to 12 ms later |

Drawing's garbage then went from 3.8 to 1.4 MB a second at working zoom, and from 2.1 to 0.9 with the hull in view (bundles included).
Most was fractions boxed to be passed as arguments. A frame whose picture equals the last is no longer drawn.

Over 30 minutes the tab now reaches 312 MB, with a trend of 21 MB an hour from minute 6 and about 10 from minute 15. With a collection
forced every 8 drags, it was 271, 277, 279 and 279 MB, and no kind of live object grew. So we take the rest for the browser's heaps
finding their size, and have not run long enough to prove it.

## The pauses

The compositor was not overloaded: it took 3 ms a frame. A trace shows that the worker was offered every frame, also during a pause.
Blink drops an offer that the worker gets to after its deadline. On a busy machine, over eight drags of 5 s:

| | frames offered | dropped | gaps over 45 ms | longest |
|---|--:|--:|--:|--:|
| one message for each frame of the feed | 2,410 | 34 | 9 | 94 ms |
| bundles | 2,410 | 4 | 1 | 59 ms |

That did not reproduce the long pauses, so the cause is likely and not proved. Playwright also watches every WebSocket message, which
may have made them worse than a user would see. On the quiet machine they are gone. Alternating with the old commit:

| | `294d569` | now |
|---|--:|--:|
| opening | 2.7 to 4.2 s | 1.28 to 2.03 s |
| drags with p99 within 8 ms | 2 of 8 | 43 of 48 |
| longest time between frames | 738 ms | 80 ms |
| memory on opening | 393 to 409 MB | 241 to 257 MB |

## Opening

A first load took about 1.5 s of CPU, and a second in the same instance about 1.0. V8 swaps in optimised WebAssembly only when a function
is next called, so a function that is entered once and loops 700,000 times stays in baseline code: the loader's own time was 251 ms
against 122. The core now calls those loops in batches.

## What did not help

Loads were timed on a busy machine, where they vary by a third.

| guess | measured |
|---|---|
| Fat LTO, one codegen unit and SIMD | 1.2 to 1.5 s against 1.5 to 2.0 in one round, and 1.0 to 1.9 s in the next. It doubled the WebAssembly's build time, which every build pays. Left out |
| Growing the heap once before the load, which saved 0.2 s in Node 20 | In Chromium, 0.92 to 1.19 s against 0.82 to 1.25. Taken out again |
| A lower threshold for optimising | No gain: a loop that is running is not swapped however early |
| Keeping a server's snapshot for longer than 10 s | Not built. Making one costs 0.3 s, and by estimate the tab spends that on 20 to 30 s of feed |

A drag's first frame still walks all that it will move. It is one frame in 480, and moving the walk to the press would only have hidden
it from the benchmark.
