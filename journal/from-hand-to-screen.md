# From hand to screen

## Problem

The published time to the last copy was between native clients, and nothing timed a browser. So the measurement came first:
[`npm run hand`](figures-of-earlier-builds.md#browser-tests-from-hand-to-screen). At working zoom, on release 0.1.0:

| ms | p50 | p99 | updates a second |
|---|--:|--:|--:|
| to a native copy at the same site | 420 | 550 | 4 |
| to a native copy 80 ms away | 459 | 591 | 4 |
| to the colleague's screen | 510 | 649 | 4 |
| floor: a bare page that waits 40 ms, drawing on its own thread | 64 | 79 | 55 |
| the same, drawing in a worker | 64 | 87 | 48 |

Nearly all of it was spent before the edit left the tab. Those runs are of 6 s, in software rendering, on a 32-core machine at a load of 24 to 31.
**Every later run had a load of 50 to 370,** at which even the bare page fell to 28 updates a second. So I could not measure what each change below gains
by itself. The table gives the wait that each removes, which follows from the code.

## The waits

| wait | length | now |
|---|---|---|
| An edit was sent only once it was in IndexedDB, which a drag wrote to four times a second | 250 to 500 ms | It is sent at once, and stored only if it is still unsaved at the next write |
| The browser holds `pointermove` for the page's frame | up to a frame | A drag takes `pointerrawupdate`, about once in 15 ms at most, so a fast mouse makes no more edits than before |
| The worker held the move for its own frame | up to a frame | It waits only for queued messages, which may hold a later move |
| The copy merged the feed before it sent | a merge and a solve | `LocalCopy::send` only sends |
| The node held a tab's feed | up to 12 ms | 3 ms |

With the first four, at a load of 103 to 144, the far copy had a median of 111 to 174 ms and 13 to 27 updates a second. The release, at 79 to 93, had 468 to 669 ms and 3 or 4.

## Sending before storing

Storing every step without the pause would have kept the old rule, but left a flush to disk on the path. The rule bought little: every run is
a new writer, so no number can be used twice, and an edit that is neither stored nor saved was lost in a crash before too. Two things are new.

- The journal can skip edits. It skips only saved ones, and the next record's vector covers those, so a later tab waits for a server that has them.
- The servers can be ahead of the journal. If it holds the making of a shape, and the deletion was saved but never stored, the next tab cannot tell that from
  a clone's doing. It repeats nothing, and lists the edits as unconfirmed. A native client would gain under a millisecond for that doubt, so it still stores first.

Half of the simulator's folders now send first. That shifted its seeds, and one found an unrelated loss: a clone whose unsent edit had its twin's number and time.

## Bundles

Bundles were made to keep a tab's memory down, so I measured memory against messages. A starved node sent too few to show anything, so three tabs on the full
layout at peak load got further messages from a second socket, at fixed rates. Over eight and a half minutes:

| messages a second | 85 | 305 | 1,015 |
|---|--:|--:|--:|
| the tab's own memory after 30 s, MB | 235 | 235 | 250 |
| at the end | 246 | 251 | 260 |
| its processor time, s | 170 | 182 | 201 |

A wait of 3 ms allows about 300 a second, and costs about 5 MB. The second connection keeps 12 ms, or it would nearly double that. These tabs did not drag, and the
run is too short to show a trend. I did not build a tab that asks for its feed just before each frame: it needs fewer messages, but one late answer costs a whole frame.

## Which thread draws

I expected a worker to cost a frame. On a bare page it did not. Medians of eight interleaved drags of 3 s, at a load of about 65:

| drawn | p10 | p50 |
|---|--:|--:|
| on the page's thread, in its frame | 67 | 87 |
| in a worker's frame | 62 | 80 |
| in a worker that asks for every frame | 63 | 81 |
| in a worker, as soon as the move comes | 65 | 86 |
| the same, `desynchronized` | 65 | 83 |

The quickest moves took 46 to 50 ms on both threads, and at a load of 30 the medians were equal. Passing bitmaps from a worker to the page was slowest in all three
tries, with medians of 88 to 129 ms. The whole editor on the page's thread is [kept as an experiment](../experiments/page-thread). It shows the right pixels, but its one
run, at a load over 300, says nothing about speed. It would freeze the panels for as long as a layout loads, so the worker stays unless a quiet machine shows a gain.

## Failing over

Chromium delays all of a tab's new WebSockets once most have failed, and an outage made them fail several times a second. After one failure, the copy and presence now
dial only a node that has answered a plain request. In a test of an outage, 21 failed dials became at most 4. A tab with no server also acts on each message at once, not in the next frame.
With a node killed in mid-drag, every frame showed a right place and the digests agreed, but at a load of 280 the pauses were no measure of the 150 ms aimed at.
Nor did the release show the throttle there after an outage of 15 s: its longest pause was 0.9 s, within that noise.

## What went wrong

- Playwright has the browser report every WebSocket message, and keeps its storage in memory, so the measurement drives Chromium by itself.
- Looking for the marker's edges failed when a label lay over them. The place whose outline holds most of its colour is found instead.
- Raising the measurement's priority with `nice` did not quiet it.

## A frame that is still unexplained

A native copy has a move after 50 ms, and a bare page adds 23, yet the screen's median is 87. The suspect is that every frame rasters the whole canvas in software, and so misses the compositor.
Clipping each frame to the marker's area would show whether drawing only what has changed is worth building. That probe was built, but ran only at a load of over 100, which says nothing.

The measurement itself had broken: the marker is a flange on no pipe, which became a problem, and its label hid it. A marker that was tied to a pipe never reached its last place, and a lower threshold found it in wrong places. It is now taller.
