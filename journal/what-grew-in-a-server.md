# What grew in a server

In an hour at 3,000 edits a second, a server's resident memory rose from 565 MB to between 670 and 760. The limit is 10%. The last entry on it
suspected the history, which was new. That was wrong.

## Finding it

Resident memory cannot tell a leak from the allocator's doing, so I logged both: the resident size, and glibc's own count of bytes in use and
free (`mallinfo2`, from a preloaded thread). Three sites of one server took 15,000 edits a second for 400 s, with one site cut off for 170 s
of that. The same binary ran beside it with jemalloc preloaded, sampling the heap. For one server of each, in MB:

| after | glibc: resident | in use | free in its heaps | jemalloc: resident |
|---|--:|--:|--:|--:|
| 30 s | 615 | 617 | 705 | 584 |
| 170 s | 682 | 626 | 769 | 595 |
| 340 s | 694 | 641 | 766 | 599 |
| 400 s, healed | 692 | 669 | 697 | 604 |

Before the cut, 67 MB became resident while 9 MB more were in use. The third column is the cause. The import leaves 700 to 900 MB free in the
middle of the heaps. `malloc_trim` gave those pages back, which is why the server looked small at first. But the space stays on the free lists,
short-lived allocations wander over it, and each page that they touch is resident again until the next trim. We trimmed only after a job of
200 ms, so the growth was uneven and dropped now and then.

## Options

| option | |
|---|---|
| Trim on a timer | Not measured. A trim holds the locks that the engine needs, and it treats the symptom |
| mimalloc | It held more in both earlier comparisons ([here](the-node-process.md) and [here](packing-the-feed.md)) |
| **jemalloc, returning free pages within a second** | Flat, and seven copies took 1,737 MB against 1,868. It needs `make` to build. Every call that asked for a trim is gone |

An earlier entry had put jemalloc aside because it did nothing for copies. That compared sizes at one moment, and not over time.

## The smaller things

Differences between heap profiles showed the rest.

- The feed's limit is 24 MiB, and it took 37 MB. Each chunk kept the spare room of the vector that it was packed in.
- The history's recent rows grew from nothing to 12 MiB and were dropped, over and over. They now keep their buffer.
- A checkpoint joined its columns into one vector before compressing them. They now go to the compressor one by one.
- The copies seemed to grow by 30 MB each during a cut. Most of that was `loft load`, which keeps 48 bytes for each edit that some copy
  in its process lacks. It stayed after the heal too, because a writer's queue shrank only when it was empty. Now it is given back.

What still grows is the layout: keeps, attributes that have been written again, and the solver's convoys. The history's list of blocks adds about 1 MB an hour.

## Afterwards

By then a layout had been made less than half its size. Both runs are on one busy machine, with the full layout.

| run | servers, MB | copies with their player, MB |
|---|---|---|
| Nine servers, 12 copies, 3,000 edits a second for 25 minutes, with a 10-minute cut. From minute 5 to the end | 374 to 378, then 381 to 399 | 1,690, then 1,871, before the player's fix |
| Three servers, 6 copies, an hour's 10.8 million edits in 9 minutes, with a cut of 4.6 million. Medians, from the first 900,000 to the end | 376 to 378, then 399 to 405 | 842, then 910 |

In the second run the servers stayed within 5 MB through the cut, and held up to 60 MB more for the half minute of settlement.

## What did not work

Sampling four times a second shows a spike of 60 to 120 MB at each checkpoint, for one to two seconds, from the first minute on. The columns are 25 MB.
I blamed vectors that double, and built the columns in pieces. The spike was no lower, so I took that out again. The live layout and the trailing copy
are checkpointed one straight after the other, within the second that freed pages are kept, which may explain it. I did not confirm that.
