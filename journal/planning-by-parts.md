# Planning by parts

All figures are from a 32-core machine with a load average of 100 to 370, where one program's medians varied twofold
from run to run. Only the large ratios mean anything. Groups have 40,000 attributes.

## Problem

[The first planner](planning-incrementally.md) walked: to the source for a rank, along the path for a takeover, over the
group for a lock, and over it again to name a loop. Each walk had grown a remedy of its own: a list of recent wishes, a
memory of ranks, and a budget of steps past which groups were planned and built afresh. That budget was shared, so a
copy that fell behind rebuilt every large group in each batch, and stayed behind.

`loft-bench --bin planning` makes edits that move no value, so that it times structure and planning alone. Locking a
rigid tree took 29 ms, refusing a loop 8 to 20 ms, and a late write in a scaled chain 0.6 ms.

## The roofline

An edit that changes nothing must still find one rank. A balanced tree over the group has 15 levels, each a cache miss
of 10 to 100 ns: 0.2 to 1.5 µs. A takeover that turns 40,000 links must write a constraint and a body for each, which is
2 MB, or about 0.1 ms. Only a plan whose direction is not stored for each link could beat that.

## Two facts

**The plan is the one best matching.** Give each wish the weight 2^rank. The plan matches every constraint with a node, and
granting wishes from the top finds the matching of greatest weight. So two plans differ along separate paths, and each
path holds a change, or else swapping it alone would improve one of them. That is why any number of changes can be made
first and the plan mended once, from the touched places outwards, with no link turned twice. It replaces offering,
weakening, the recent wishes and the budget.

**A path does little to a claim.** Each step is a maximum, a minimum or a gate, and they compose into five ranks. We keep
one more fact than the rank needs: whether the offer decided every choice on the way. If it did, the whole path turns
round or none of it does, and nothing in it need be looked at.

## Options

The first three were weighed on paper.

| option | why not |
|---|---|
| A link-cut tree over all nodes | Really log n, but a rank is 32 bytes and each element needs eight. That is 24 MB for one chain of sums. With handles in place of ranks, we costed an operation at 10 µs of lookups. |
| Heavy paths in flat arrays | Quick while nothing is cut. Joins wear it down until it must be rebuilt, which is the stall that we wanted gone. |
| Summaries for each body | Nothing for groups that are not rigid. |
| Parts that remember their claims | Built. It also replaced the old parts, so joining, cutting, locking, tracing and planning share one tree. |

The old parts divided the nodes, so a star was 40,000 parts. The new ones divide the constraints and share nodes, so a
star is a few hundred parts at one junction.

This is √n and not log n: a chain is about 700 parts, and an edit crosses them up to three times at 15 to 30 ns each.

## What each change gained

Median µs on a receiving copy, or on the author for a refusal. Each column adds to the one before.

| | before | parts and claims | whole-part locks, counted clashes, rigid summaries | rigid turns, smaller branching parts, leaves, claims on opening |
|---|--:|--:|--:|--:|
| lock a rigid chain | 787 | 854 | 64 | 42 |
| lock a rigid tree | 29,465 | 10,858 | 378 | 177 |
| unlock it | 27,578 | 9,991 | 89 | 29 |
| refuse a loop in a rigid chain | 10,587 | 4,393 | 459 | 229 |
| refuse one in a tree | 20,201 | 6,178 | 234 | 38 |
| late write in a scaled chain | 625 | 43 | 60 | 24 to 53 |
| remove a link from it | 719 | 70 | 78 | 44 to 70 |
| take over a rigid chain | 21 | 117 | 95 | 60 |
| late write in a rigid chain | 6 | 20 | 14 | 24 |
| late write in a chain of sums | 23 | 164 | | 100 to 212 |
| a ripple on the ship | 1.7 to 3.9 | 30 | 11 | 6.6 |

The last four rows are the price. What was a short walk is now a few parts, and a rigid takeover crosses parts where it
crossed bodies. We took that for a bound on every group.

In a batch of 10, 100 and 1,000 scattered writes, an edit cost 10, 3.2 and 1.2 µs in a rigid chain, and 84, 22 and 10 in a
chain of sums. `worst Clashes` on chains fell from 9 to 20 ms a case to under 1. The heap of the ship fell from 127 to 124 MB,
since a body no longer holds its newest definition or a place among the ranks.

### The size of a part

| most edges, and what a junction counts as | take over a rigid chain | remove in a rigid tree | late write in a chain of sums |
|---|--:|--:|--:|
| 32, 0 | 131 | 27 | 373 |
| 64, 0 | 73 | 40 | 80 |
| 128, 0 | 46 | 75 | 56 |
| 128, 16 (chosen) | 49 | 31 | 96 |
| 256, 32 | 29 | 74 | 88 |

Long parts suit paths, whose bypasses last. Small ones suit branches, where each question comes in by other ends.

## Wrong guesses and failures

- We expected the walks to be cheap and the crossing dear. On the ship it was the walks, and partly because they passed every
  label that reads a node. Readers now go behind the adjustable terms in a node's list.
- Working out claims only towards the root on opening left the first drag of each block a walk through cold memory: the
  slowest ripple took 18 to 24 ms. With claims both ways it took 3.6. A profile of opening showed about the same share for the solver as before.
- When two bodies join, one loses its entry. We touched that node, but at a junction the part that computes it may be
  another. The seeded tests found it within a second.
- Splitting a body gave up its driver before its page heard of that. One seed in 1,500 found it.
- Of three planted faults, two were caught at once. The third let a part be turned whole although an offer at a third end had
  changed. No test failed, probably because that end is then found wrong and the part is planned again. We kept the check, since
  without it a link could turn twice.

## What is left

- **Turning** a long path that is not rigid was 39% of a profile of the scaled chain, whose takeover takes 1.4 to 2.4 ms. It writes
  four arrays for each link. The way out is to leave a bypass's direction in its part, and have evaluation read it there.
- **Parts of parts** would make the crossing logarithmic. We expect it to halve the rows for chains, and no more, since the walks remain.
- **A change makes claims stale even if they come out the same.** Comparing them would save the walks along a tree's depth.
- **A loop through several groups** is still a search over nodes: 7 to 12 ms. We know no bound for reachability in a graph that changes.
