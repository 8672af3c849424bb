# A stored copy

A laptop that restarted with no network could not open the layout. Its journal had the unsaved edits, and nothing to put them on.

## What to store

| option | why not, or why |
|---|---|
| A checkpoint of the live layout, once a minute, in a pause | A tab stands still for 4 s to encode a real ship. Own edits that were saved since are gone at an offline start. |
| That, and the own saved edits since | The first plan. It fails as soon as one of them names a colleague's shape that is newer than the checkpoint: the edit does nothing, and seems lost. |
| **The server's snapshot as it came, and the feed since** | Nothing is encoded, and every prefix is a state that servers have had. It costs a write of each edit, about 170 kB a second at peak. |

The feed is folded into a new snapshot by a function of the stored bytes alone, so that runs on any thread. The price is a second layout in memory meanwhile.

## How it opens

A stored copy goes through the same `Reload` and `take_over` as a snapshot. So the rules for which journalled edits are saved already, for twins and for
verdicts were not written again. Servers now send each writer's last edit to any copy that opens, and not only with a snapshot.

Opening at once from the disk, and catching up afterwards, would have been simpler still. But `ready` has always meant "has what its server has", and
a cache from before a rollback would have stranded the copy. So a copy waits for a node, and opens apart only when none serves.

Past the recent feed it takes a whole snapshot. A patch needs every writer's progress, and a copy forgets retired writers, the importer first of all.
Merging a patch also takes about as long as loading.

Tabs all append to one store. Each stretch of feed names the vector that it follows, and the reader takes whatever connects. One keeper, chosen by a lock,
would have needed a fresh snapshot at each handover, and could not order another tab's journal behind its own writes.

## What testing found

- The simulator, in 6 of 1,500 seeds. Setting aside only the edits that rested on a damaged part put a writer's edits out of order in the journal, so it is now a
  prefix. And the last edits stored with a snapshot were only those of the hello's writers, so a retired writer's saved edits were applied again.
- Chromium writes local storage seconds to a minute late. A browser killed just after the box was ticked had the layout, and had lost both the choice and the
  sign-in. The database now has a duplicate of those, and the later of two choices counts.
- With two tabs open, the box sometimes did not stay ticked. That was first put down to a click that missed, and the test was given the keyboard, with which it failed again. The other tab heard of the choice through local storage
  before the first had made the database, took the missing database for an erased one, and ended the choice for both. Each tab now makes sure of the database before it tells its worker.
- The native driver ran heavy work without looking at deadlines. With a stored copy waiting, all work counted as heavy, so it never left a server that lacked edits.

## The editor's start

A real ship, in Chromium with software rendering and the profiler on, at a load average of about 45 on 32 cores.

| | |
|---|---|
| cold | 6.5 to 10 s: 1 to 3 s until the snapshot has come, 5.2 s or more to build the layout, 0.3 s for the scene's index, 0.2 s to draw |
| with an image of the memory, in IndexedDB | 3.2 to 3.6 s: 2.1 s to read 750 MB, of which 0.7 s is copying into fresh pages and 0.2 s the checksum; 0.4 s for the index |
| with the image in a file, read straight into the memory (no profiler) | 1.7 to 2.4 s, against 3.6: 0.5 s until the worker starts, 0.6 to 1 s for the image, 0.2 s for the snapshot, 0.3 s for the index |
| the first problem list, before | not done after 90 s. Where drawing took a frame's whole budget, it got one part of 1,954 in every fourth frame |
| with 12 ms of each frame in which the user does nothing | 7 to 10 s |

A stored snapshot alone saves only the download. The image's floor is touching its pages, which took 0.6 s by itself. The next gains
would be a smaller layout, and an image that has the scene's index too.

A whole digest takes a tab 7 s. Checking a stored copy at the first pause of 5 s would have frozen every opening, so the pause now grows with the layout.

## An old stretch after a new snapshot

A fixed seed (2615) opened with two shapes twice over. Its store held a snapshot at ruling 40 and, from before a gap, stretches from rulings 12 to 26. A snapshot's vector leaves sealed streams out,
and the running total still listed one of them at an old position, so the old stretches seemed to follow on and their batches seemed new. Their writers had been retired, so the layout could not tell.

Asking whether the running total lists the stream was tried first, and mended only half: that total is what is stale. Now a stretch is passed over if it has a batch from before the snapshot's last
ruling, of a stream that the snapshot's own vector does not list. That can also drop a stream that another tab saw first, which the next connection brings again.

## One tab's snapshot, and another's saved edits

In seed 2999500811, one tab's new snapshot dropped the edits that another had saved ahead of its feed. The later ones still followed from the new snapshot, since a stretch said only which feed it rests on.

| option | why not, or why |
|---|---|
| Each stretch repeats all that is unfed | Quadratic while a feed stands still |
| A snapshot drops only older snapshots | After a cluster has gone back, the old feed would be replayed on the new layout |
| **Unfed edits outlast a replacement, and each names the one before it** | Chosen. The first keeps them, at the cost of reading the old store once. The second keeps their order whatever is damaged |

A store still follows one feed. An edit that rests on more than the new feed has brought stays out until that comes.

## Whom a killed browser opens as

Only ticking the box flushed a sign-in, and only a lost tick brought it back. Now all sign-ins have one flushed duplicate with a version, a tab waits for that before it opens, and the newer of the two wins.
For `/`, a cached redirect was the other way, but a browser may evict it. A second service worker has the root as its scope.
