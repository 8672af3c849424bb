# A copy that is short of processor time

**Problem.** At full size [the last copies are on starved hosts](where-the-time-goes.md). The targets were to halve what an edit costs a copy of a million shapes at 10,000 edits a second,
and to have the last of 25 such copies on two cores within 40 ms of the first, at p99. **The first is missed: the gain is 12%. The second is missed narrowly, with 40 and 44 ms.**

## The measures

`bench/starved.py` runs real copies at one site, on two cores, and makes the other edits at a second site. It has no TLS, its copies have no folder, and four writers make most edits.
`turns`, in `loft-bench`, gives whole copies two packed feeds of 1,500 writers on one thread, with no sockets.

## Where the time went

A profile of 0.6.0, with 12 copies on four busy cores of an EPYC virtual machine, had **7% in the kernel.** We had expected over a quarter, but a node's [throttle](feeds-that-listen.md) already writes less often to a copy that waits for a core.
The rest is mostly waiting for memory. By `turns`, with ten copies, each 20 ms apart, an edit took 5.1 µs:

| | % | |
|---|--:|---|
| finding shapes by identity | 15 | Three or four misses, one edit after another |
| finding further attributes | 5 | The same |
| the solver's look-ahead | 12 | Its steps branched on what they had just missed |
| applying | 22 | Two fifths are writes, and a third the few edits that change structure |
| solving | 28 | Planning is 10 |
| unpacking two feeds; decoding | 8; 4 | |

**The floor.** A step of a drag touches about twenty places, each on a page of its own. Prefetch instructions alone took a tenth of the new profile, so we take the limit to be page-table walks, at about 25 ns each. There were no counters to show it.
With turns 2, 20, 50 and 100 ms apart an edit took 4.3, 3.5, 2.8 and 2.1 µs, since a drag's steps are 20 ms apart and then share their misses. So even a copy that is 100 ms behind only halves its cost.
About 6% of edits are a first step or a change of structure. By that series they take about 1 µs of the mean, or 18 each, and no batch helps them.

## Each change

The variants took turns among eight copies in one process, which shares the machine's noise among them. This is one run.

| µs an edit, with turns 2 and 20 ms apart | | | kept |
|---|--:|--:|---|
| no look-ahead | 4.95 | 4.41 | |
| the old look-ahead | 4.26 | 3.88 | |
| **prefetches, a step at a time, from the identity on** | 3.49 | 3.20 | yes |
| that, without a constraint's terms | 3.61 | 3.29 | |
| without a large group's ends | 3.47 | 3.20 | left out |
| without the lines that read a slot | 3.52 | 3.18 | left out |
| without each item's second cache line | 3.51 | 3.23 | left out |

Three more changes were not timed alone:

- **The look-ahead goes by edits.** It took 32 batches, and of those only the first 256 edits. Busy servers make large batches, so it gave out just when a copy was behind. A profile by tenths of a second showed that.
- Messages that wait are joined, so that small ones fill a look-ahead.
- The unpacker's table has its edits in place. That takes 256 bytes for each writer and connection, in place of about 100.

## Result

By turns on an idle machine of 32 EPYC cores, with seed 7. The new build also has the [solver's changes](scattered-moves-by-their-ways.md). A time limit ended each series early. Every run that finished ended on one digest with nothing lost.

| `bench/starved.py --seconds 8` | µs an edit | wake-ups a second | first copy to last: p50 | p99 |
|---|--:|--:|--:|--:|
| 25 copies: 0.6.0 | 7.6, 7.6, 7.4 | 200, 167, 232 | 18, 21, 19 | 47, 83, 129 |
| **now** | 6.7, 6.6 | 274, 314 | 13, 7 | **40, 44** |
| with huge pages | 6.3, 6.5 | 340, 342 | 7, 6 | 36, 48 |
| with a new timer for each wait | 6.8, 7.5 | 292, 176 | 7, 21 | 54, 92 |
| two copies: 0.6.0 | 8.8, 9.3 | 502, 444 | 0.3, 0.3 | 1.7, 1.5 |
| **now** | 8.6, 9.0 | 444, 478 | 0.3, 0.1 | 1.9, 0.6 |

The player's own threads add 0.1 µs with 25 copies, and 0.3 with two. They were not changed. Its notes on a copy's thread are in the figure, at under 1%.
On a machine with a load of over 100, 25 copies took 6.9 and 7.3 µs before and 6.0 and 5.9 after. Their p99 was 452 and 977 ms, and then 186 and 314.

`bench/main_job.py --seconds 8 --seed 9931 ordinary` had a p99 of 51.5 and 53.3 ms before, and 51.6 and 50.7 after. Its copies took 7.3 and 6.7 cores, and then 6.4 and 5.8. Two runs do not show that the target of 51 is met.

## What stands in the way

- **A cheaper copy is woken more often.** It answers probes sooner, so its node narrows the gap, and part of the gain goes into latency and not into idle time. The figure in µs is therefore no fixed price.
- **A copy with its own core gained almost nothing.** It wakes about 450 times a second for some twenty edits each. Taking more at a time would delay them.
- **Huge pages** took 15 to 20% off `turns`, twice, for 1% more memory. A first trial, which covered a third of the memory, had shown nothing. But on a crowded machine seven copies once took half a minute longer to open with them. They stay a choice of the host: `_RJEM_MALLOC_CONF=thp:always`.
- Tokio wakes a thread at the old time of a timer that has been put off. Making a new one spared a tenth of the wake-ups in one run of two copies, and 25 did no better, so it is left out.

Not built:

- **Dropping a drag's overwritten steps.** A turn of 20 ms has about one step of each drag, and a later step in the same turn finds its memory at hand. We estimate a tenth for a copy that is 100 ms behind. Wide moves are dropped already.
- **A rest between turns for a copy that finds its core contended.** By the wake-ups above it might save a quarter, for up to 20 ms more. It is the next thing to try. Nodes with 83 copies space this feed by 20 ms anyway.
- **Not reading the second feed.** Its table must follow every message, and its edits are already neither copied out nor decoded.
