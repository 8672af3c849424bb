# Measuring the time to the last copy

**Problem.** 400 copies at 3,000 edits a second make 1.2 million observations a second. A full copy took 300 MB, so they
need several machines, whose clocks differ, whose links may be cut on purpose, and from which 64 MiB can be fetched in all.

## In one process

Each copy takes one timestamp for each solve, and sends its notes to one thread every 20 ms. A copy applies a writer's edits in
order, so one number for each copy and writer says what it has, a snapshot moves that number on like any edit, and an edit is forgotten when
all online copies have passed it. With 100 small copies at 3,000 edits a second, that thread and the pacing thread used 2.5 s of
processor time against the copies' 53 s. Over 2.5 million edits, a process with six small copies grew from 77 to 81 MB.
No run of an hour was made for this entry.

Lines are paced by a sleeping thread. Tokio's timers round up to a millisecond, which is the whole target for `local_ms`.

## Across machines

| option | why not |
|---|---|
| merge histograms | The last copy is a maximum for each edit. Histograms cannot give it. |
| stream times to one part | The link would be cut by the very partitions under test, and needs an open port. |
| a time for each edit in each part | 10.8 million edits, 12 parts and 4 bytes make 520 MB. |
| **the same sample in each part** | Chosen. Only this one was built. |

Parts keep edits whose number is a multiple of a stride that doubles when a budget is full. They need not know the length of the
script or each other's stride. A minute at full rate is kept whole on up to 38 parts. A run of 1.2 million edits on three parts was
kept at 1 in 4, in 1.9 MB a part. The samples cost each part up to about 40 MB of memory.

Clock offsets come from the samples too: half the difference between the quickest edits in the two directions, for every 20 s,
since a drift of 30 parts in a million is 108 ms in an hour. With three parts at three sites 80 ms apart on one machine, so that the
parts' clocks differed only by when each started, the estimated offsets were at most 0.7 ms and added up around the triangle to within
0.1 to 0.6 ms. The hard bound is 42 ms, because nothing can tell an offset from a link that is slower one way. The report states both.

Parts meet through shapes in the layout, so `--part K/N` needs no other flag or port. A start time given by flag would have had to
guess how long the copies take to open, which varied from 3 to 13 s on one machine.

## A wrong alarm

The first run with 100 copies failed with 135 "edits out of order". The harness was wrong. A joiner merges its snapshot and some later
edits in one step, so its writer table already showed edits that it then reported singly. With 25 joiners, all 1,775 such reports
were of that kind, on joiners only, and none skipped an edit. The check now counts skips, which any reordering must cause.
