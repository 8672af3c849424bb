# A share for bulk

**Problem.** While 50,000 shapes were imported under a full load, others waited 3.4 s, and a laptop's 100,000 edits had once held them for 5. The target is 200 ms.

**Where the wait is.** Not in a queue at the intake, the judge or the feed. With 96 copies and nine servers on one machine, about 115 layouts merge each load. At 10 ms each, a load is over a second of processor
time, and about a dozen cores are spare. So a pace that takes a tenth of one copy's time fills the machine.

| option | against |
|---|---|
| a server meters each connection by cost | It would hold a live drag of 5,000 shapes too, which would then lag without limit and become overdue. Copies also leave a server that is slow to save |
| copies tell the author how far behind they are | New traffic from every copy, and the slowest laptop would set everybody's pace |
| **the author meters what nobody is waiting to see** | It trusts the author. A user's rate still bounds any other |

**The rule.** An import, its sweeping and a backlog go by weight, at a twentieth of what one copy merges while colleagues edit, and at all of it otherwise. That replaces the import's span of 25 s and its two
limits, under which a larger import ran hotter. Loads are half as large as they were. The price is time: beside colleagues, 50,000 real shapes take about 30 s, and a million would take ten minutes.

**What we got wrong.**

- The first timing still showed 2.7 s. A trace of each step's processor time showed 4 ms for a load of shapes, and 10 to 14 for one of constraints, whose shapes have left the cache by then. Those now weigh three times as much.
  Raising the curtain also passed over the whole layout twice, and now passes over what was hidden.
- The laptop was mostly mended already: the watch for lost work has gone, and a user's rate holds small edits to 5,000 a second. The share adds only that wide edits count for what they cost.
  With 100,000 edits, others' p99 was 79 ms and the longest wait 110, and the backlog took 17 s. The trailing copies were busy throughout, with replays.

**Result.** On a busy host the import took 33 s, others' p99 was 182 ms, and the longest wait 320. That misses. We suspect the steps of about 25 ms in which a table grows.

**Left.** Each author has a share, so twenty imports at once fill a copy. A part list is still one edit.
