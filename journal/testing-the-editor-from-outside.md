# Testing and timing the editor from outside

**Tests.** They were written from the list of wanted behaviour, by a session that had read the editor's code but not written
it. Each gets its own cluster, so none depends on another, and ends with a native copy's digest.

- The first run failed 40 of 45, on one race: a small layout opened before the page had sent its colours, and a frame
  threw. It showed only because any uncaught error fails a scenario.
- Two more were the editor's. A colleague's new attribute rebuilt the inspector under a typist, whose next letters became
  tool shortcuts. Brackets in a quoted id made a gap read as a formula. Two others were wrong guesses of the tests'.
- Four faults were planted at once: a store that writes nothing, a heading set as markup, an undo that ignores later work,
  and a paste that takes the wrong constraints. Seven scenarios failed, at least one for each, and no others.
- 52 of 52 passed pinned to two cores of a machine at a load average over 100, in 756 s. Reading them over still found two
  races that had never fired, and those were closed.

**The benchmark reads the browser's trace, not the editor's own frame timer.** That timer leaves out what runs between
frames, and a second merge and solve after each IndexedDB write did: 0.5 to 1.2 ms a frame. The trace also has processor
time, which matters on a shared machine.

The first figures were wrong the other way: p50 12 to 17 ms. Chromium runs a worker's animation frame inside a microtask
that also holds the software rendering, about 4.5 ms, and that was counted as script.

| profile of a drag | ms a frame |
|---|---|
| sweeping the index | 1.8 |
| painting the raster, with the hull in view | 2.0 |
| merging and solving | 0.7 to 2.0 |
| the drag's first frame, finding what it moves | 40 to 60, once |
| a solve that disbands convoys | 15 to 25, now and then |

Rare long frames set the p99, so trimming the usual frame cannot reach 8 ms. The long frames at the end of the 30-minute run
were longer still (p99 25 to 132 ms), and were not profiled.

**Memory.** The WebAssembly heap never shrinks, so what counts is the peak of loading and the spare room in vectors: 363 MB.
It then stayed there through 5.8 million edits. Outside it, 25 s of dragging added about 125 MB, half of it in Blink's
garbage-collected heaps, and a further 35 MB came at about minute 9. The cause of that step and of the slow rise after
it was not found. The tab is driven through the debugging protocol, whose own share was not separated.
