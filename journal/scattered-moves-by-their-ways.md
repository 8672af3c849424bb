# Scattered moves, relinking, and arrays that grow

**Problem.** A move of 5,000 scattered pipes stopped a receiver for 25 to 85 ms, against a floor of 2.5. [Ordering and fetching](small-edits-on-cores-of-their-own.md#scattered-moves-tried-and-not-kept) had gained an eighth.
It now takes 9 to 15, the first such move too.

Figures are one thread's processor time, replaying a recorded feed to a layout that was opened from its snapshot, and each is the best of two or three passes. Other work kept the machine at a load of 60 to 160.
The same build varied by a third from one minute to the next, so compare only within a row. Every replay ended on the digest of the old build.

## Where the time went

We counted what one solve does. Two guesses were wrong.

- We had thought that 10,000 groups were planned again. 5,200 bodies already took the quick way, in which only the entry changes. The walks were 76,000 nodes: **one large group** with 750 written bodies, whose 400 parts were
  each walked two or three times, and 430 small groups with a midpoint, each walked whole for one or two writes.
- We had thought that the first moves were making lines. They made 9,000, and **71,000 riders**: a walk over each moved body to find its fittings, and one over each fitting to find its tag.

| ms, the first move; the sixth | before | after | floor |
|---|--:|--:|--:|
| decoding | 0.5; 0.6 | 0.5; 0.6 | 0.2 |
| finding 5,000 shapes and storing 20,000 writes | 3.8; 3.6 | 3.8; 3.6, and about a fifth less by asking ahead | 0.8 |
| planning and values | 66; 21 | 5.5; 3.5 | 1.5 |

## What was built

| step, each on top of the last | the first move | the sixth |
|---|--:|--:|
| before | 84 | 32 |
| roles at opening | 35 | |
| the way through parts | 21 | 18 |
| a search in small groups, beside the last step in a busier minute | 22 to 15 | 22 to 11 |

**Roles at opening.** Each position that something reads gets a slot, and each follower its role, as soon as its train of groups is built. Followers are built later than what they read, so they see its slot, and nothing is followed up.
[Making every line at opening](flat-lines.md#what-lost) had cost 24 MB and made solving slower, because sizes got slots too: a valve then reads two moving things, and needs a line. The layout now says which attributes are positions.
Opening the ship takes 348 ms for 315, and 3 MB more. A row that nothing reads stays still, and is known to be unread from the start. Pasted and imported shapes get their roles at their first move, as before.

**The way to the source.** A node is taken by the weakest way to it from a source. So a risen wish either turns that way round or changes nothing, and several can be taken in any order.

- In a group of one part the way is searched body by body. A body's own definitions are read only if its entry's claim may be older than them. With more than three wishes the group is walked once, as before.
- In a larger group it goes from part to part by the ends that flow comes in at. Wishes go strongest first, and stop where they meet an earlier one's way. A part with a choice, or a newer definition, leaves the group to the planner.
- At first that failed on five moves of six. An ordinary definition leaves its part without a summary, which looked like a choice. The way now sums such a part up.

Claims are no longer worked out for such a wish. **The next change that needs them pays:** the first definition in the large group after a scattered move took 6 to 8 ms. Every move paid that before.

We feared that turning a long chain link by link would lose to a part's list of links. It does not, since no claims are passed along:

| `worst`, ms in all | before | after |
|---|--:|--:|
| `Chain/Scaled/Fight`, twice | 33, 38 | 24, 27 |
| `Chain/Scaled/Bulk`, twice | 56, 76 | 45, 48 |
| `Chain/Scaled/Scatter`, twice | 23, 45 | 31, 37 |
| `Tree/Scaled/Bulk`, at half the size | 159 | 17 |
| `Chain/Rigid/Fight`, the same | 4.4 | 0.9 |
| all 336 cases, the same | 3,037 | 2,792 |

**Asking ahead.** Fetching a chunk's wishes read each place and waited, with a branch on whether the cell had been written. It now asks for each step of all 64 without waiting.
With the caches emptied, 80 frames of 20,000 writes took 195 and 138 ms to store where they took 320 and 182, and six scattered moves 23 and 24 for 28 and 34.
Asking a fixed distance ahead of each write was no quicker than by chunks. Asking for the indexes of a paste's or a deletion's ids gained nothing that showed.

**On real copies** (`copies=6,scatter`, one server a site, 12 cores that builds also used, seed 4101, by turns), the first three steps took small edits' p99 from 277 and 260 ms to 172 and 118. **The target of 84 is missed.**
A trace had receivers stand still for 13 to 21 ms, and the author for 45 to 85, of which the solve is about a sixth.

## Relinking

A real receiver took 7 to 13 ms for 1,666 new gaps, where a replay takes 5.7 with the caches emptied. Its profile is the same, and flat: the rest is colder memory, and the reserve.
Four changes together took the replay from 5.7 ms to 4.5, and we did not time them apart. The solve's share, 1.4 to 0.9, is the first alone.

- A row with many new gaps had eight sides shifted, and was then evaluated whole anyway. Sides now count by their size.
- The ids, identities and kept shapes of 64 ops are fetched together.
- A definition's shapes are compared with the old constraint's, and not looked up.
- A constraint goes into the reserve without a second map being built for it.

## Arrays that grow

The indexes of ids and identities were already divided into tables that fill at different times. Two things still moved whole. A large array was joined to its annex at each quarter of growth, and the two maps of keeps were hashed again.
The annex is now a list of chunks and is never joined, and keeps lie by page of cells. Over 60 pastes into the ship, with a move and 3,332 removals after each:

| ms, two runs | before | after |
|---|--:|--:|
| the longest paste, where the mean is 15 to 19 | 41, 32 | 33, 20 |
| the longest move or removal | 15, 13 | 12, 7.5 |

The price falls on a layout that is built by edits and never opened again, as a server's is after an import. With everything in the annex, large edits took 25 to 35% longer. With the annex read inline, that is about 10 to 20, and
an opened layout is no slower. Joining in steps would remove it, but needs two arrays at once for as long as it lasts, and somebody to take the steps.

## What is left

| | now | why |
|---|---|---|
| a scattered move | 9 to 15 ms, and 13 to 21 on a real copy | Three passes over about 100,000 cache lines: storing, choosing sources, and moving slots. One pass could save a third, but would change sources before the solve |
| a receiver's paste; deletion | 12; 7 | Flat: no function has more than 7% of a paste. Hashing and removing 20,000 ids is a third of a deletion |
| a frame of 20,000 writes | 2 to 3 | 27 ns a write for decoding, and ten cache lines for each pipe |
| knots | 20 to 40 ms a second | Each ripple runs its lines, at 4 ns each when they are in the cache. Fewer solves would help, and no quicker one |
| sums in a large group | 33 ms for a move of 2,000 | Each part has choices, so each is walked for each of its ends |
