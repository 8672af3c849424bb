# Squares in ordinary layouts

**Found by** the model testers `files` and `solver`; equal ids were a known issue.

| how it showed | cause | fix |
|---|---|---|
| A row of 20,000 boxes took 13 s to import if their widths were tied afterwards. | Each tie raced all that depends on one group against the whole of the other. | A join first asks whether the smaller group could have the larger's order. That walks only the smaller. |
| Two sites that defined the same 80,000 links took 107 s to sync. | Probably that each displaced constraint walked every waiting one. I did not profile it, or run it again. | Waiting constraints are indexed by obstacle and by attribute. |
| Many equal ids loaded in quadratic time. | They queued in one chain of a hash table. | Repeats are kept beside the table, in order. |

**Tests** count work, not time: the groups that are moved, in `groups.rs`, and the table's entries, in `strings.rs`.

A grid of one-way links in a shuffled order needed [room in the order](../room-in-the-order.md).
