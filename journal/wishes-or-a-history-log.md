# Order-free wishes, or a history log

## Problem

Every copy must end as if edits had been applied in priority order, but they arrive 40 ms late from another site and half an
hour late from a laptop. The usual answer is to keep a log, undo everything after the late edit, apply it, and redo. Loft
instead makes each write and definition a wish that merges in any order. We had chosen that on paper, so we built the other.

## The other side

`experiments/history-log` is the log at its best: 24 bytes a write, in a flat queue over a flat array. Undoing or redoing is
one swap. It solves nothing and checks no cycles, though a real one would have to judge every definition again as it redid it.
Loft's times include solving.

`bench/run lateness` plays 30 minutes of peak traffic on the full layout (5.4 million edits, no block drags) into both. Then 100
drag steps arrive at each lateness. Each side must end equal to a twin that had them on time. Commit `b2b49f7`, the median of three seeds:

| late by | wishes p50, µs | p99 | log p50, µs | p99 | the log, MB |
|---|---|---|---|---|---|
| 100 ms | 5.3 | 30 | 1.3 | 2.1 | 0.014 |
| 1 s | 5.5 | 43 | 8.1 | 15 | 0.11 |
| 10 s | 2.2 | 30 | 83 | 159 | 1.1 |
| 1 minute | 2.0 | 33 | 543 | 916 | 6.5 |
| 5 minutes | 1.6 | 22 | 5,700 | 7,400 | 33 |
| 30 minutes | 1.2 | 16 | 35,000 | 39,000 | 196 |

Loft's whole copy went from 231 to 235 MB over the half hour.

## Choice

Wishes. The log's cost is linear in lateness and it must be sized for the latest edit that will ever come; anything later can
never be applied. A returning laptop's edits could share one undo and redo, so the 35 ms is for a return and not for each edit,
but every copy would still hold 390 MB for each hour that anyone might be away.

Two things were not as we expected:

- Under a second the bare log is the quicker, by 4 µs at 100 ms. With only well-connected sites, speed would not decide this.
- A later edit is cheaper for Loft. Presumably it has more often been outranked, and so changes nothing.

The price of wishes is not in this table. Removals do depend on order, and need [keeps and a trailing copy](keeps.md) on every server.
