# Levelling that ends, and relays that come first

In [the yard](a-group-of-yards.md), about 40 servers moved each minute, and verdicts had a p99 of up to 1.4 s.

## Why it never ended

Each move lowered the busier of two machines, but by loads that were not fixed. A layout counted for as much as its busiest server. One slow host, or one server catching up after the last move, made it heavier on all 18 of its machines.

It now counts for its median. A move must also leave the new machine a fifth less busy than the old. While the medians stay within a tenth of any fixed needs, each move lowers the sum of the squares of the true loads, so there is a last one.
Remembering a rating for each layout would do too, but a new planner would forget it. Relays are no longer levelled, since their copies had to move with them.

| moves in the planner's simulator: 180 machines, 20 layouts in work | first 3 minutes | next 10 |
|---|--:|--:|
| by the busiest server | 167 | 63 |
| by the median, with the margin | 100 | 0 |

My first model slowed every machine by up to 81%, and the old rule settled too: the worst of 18 was then nearly constant. It takes rare spikes.

## The pause at each move

A new panel waited out an election timeout of 550 to 750 ms, took trial votes, and cloned the layout for the judge. Now the last arbiter is its heir, or else a neighbour. It stands 20 ms after it can vote, and keeps its judge's layout.
If that fails, the usual election follows.

About four round trips remain: the last ruling must be held at two sites, the hand-over commits, the new log's servers ask each other, and they vote. Naming the first leader in the panel would save two, but changes what is stored.

## Relays

They went by the present rate, so 1,500 idle copies had few when work began, and were 5.6 s behind. A layout's peak is about seven edits a second for each of its copies, at all sites together. Relays are now placed for that, or for the present rate if it is higher.
Layouts of 185 copies still get none. The cost is some 19 idle relays at each site of the largest.

## Memory

A fixed share for each layout would waste most of a machine, and a limit on address space counts what the allocator never touches. So a child may have what the others leave, and at 94% the machine ends the largest. The planner moves servers from 85%.
