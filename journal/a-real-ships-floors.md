# A real ship's targets, and their floors

A real ship has a million shapes with about 15 further attributes each, and 3 million constraints. Most of its targets are missed. The entries on [the import](an-import-behind-a-curtain.md),
[columns](attributes-by-column.md) and [the stored copy](a-stored-copy.md) say where the time goes, but few of the misses had been set against a floor. Somebody who had written none of it did that here.

Figures marked * are of `3c8b0092`, with one server, at a load of 35 to 55 on 32 cores. The rest are of earlier builds. Floors are sums of measured parts, and hold for this design.

| | target | measured | floor |
|---|--:|--:|--:|
| import | 60 s | 62 to 70 on an idle machine; 81 * | 13 |
| a copy's heap | 600 MB | 601; in a tab 681 * | 597 |
| opening natively | 2 s | 2.5 | 1.4 |
| from its folder | 0.3 s | 0.45 to 0.83 | not known |
| opening in a tab | 4 s | 6.3 to 7.4 * | 4.9 |
| from a stored copy | 1 s | 2.1 to 2.8 * | 1.1 |
| the last view | 0.3 s | 0.5 to 1.1 * | not known |
| p99 with a script's updates | 50 ms | 150; 97 at `59dcf5ba` | 50 |
| others' p99 while 140 copies of the lean ship open | 60 ms | 131; 82 with those at idle priority | 44 |

## Why

**The import** waits for the importer, which took 83 s of processor time in those 81. It reads the file, solves it on a clone, and then sends it and merges it again, one step after another. The floor is one copy's merging: about 2,600 loads
of 5 ms. Overlapping the steps should meet the target. That was turned down, because a bad last line would then make every copy merge and delete a million shapes. Loads have been made [smaller](a-share-for-bulk.md) since the idle runs, so the 81 s need not all be
the machine's load.

**The heap** is the sum of [its structures](figures-of-earlier-builds.md#architecture-memory), to within 4 MB. Constraints, nodes, bodies and groups take 312 MB, and further attributes only 56. Any gain must come from a narrower structure.

**Opening natively** takes 4.5 s of processor time. One thread does 1.4 s of that: it stores the constraints, orders the groups and solves. So the target is within reach of this design, if the rest can overlap that.
From a folder it reads an image of 490 MB, in 1.8 s of processor time, with a thread for each field at the top. The floor is the largest field's time, which was not measured. Mapping the image would remove it, and needs unsafe code.

**A tab** has one thread, so it pays all 4.5 s, after 0.4 s to start its worker. Building the layout took 4.7 to 6.1 s, and the snapshot about 1 s to come. The target needs threads in the tab, or a layout that can be used before it is whole.
From a stored copy, the worker starts after 0.5 s and touching the image's pages takes 0.6. Those two alone pass the target. The last view came within 0.1 s of the worker's start in all three runs, and was no later with twice
the shapes. So it seems to wait for the page's start, and not for the layout. That start was not profiled.

**Updates** are in [what large edits still cost](what-large-edits-still-cost.md). **Joins** are in [what stands above the wire](what-stands-above-the-wire.md): the opening copies fill the cores that the timed ones need.
Their floor is the calm one, and what is left with idle priority is the servers' making and sending of snapshots.

## The largest layout in a tab

This had not been run. 1,990,000 real shapes imported in 183 s, and Chromium opened them in 13 to 17 s at a load of over 100, in 1,354 MB. From a stored copy it took 2.7 to 3.9 s, at a load of 37.
A digest took 10 s and a download 36, after which the tab had 2,059 MB. None is much over twice a million's figure. `npm run open` measures these.

## One digest

`bench/real_ship.py faults restore` ended with one digest at `3c8b0092`, on three servers at a load of 100 to 170. That is an import, load while an importer and each server are killed, a release, a backup and a restore.
The slowest edit under the faults took 101 ms, and the slowest verdict 4.6 s. The import took 123 s there.
