# A layout that can always be opened

A snapshot travels as one message of at most 520 MiB. Nothing stopped edits from making it larger, after which no new client could
open the layout, and the status still said that all was well.

| where to refuse | outcome |
|---|---|
| At the server | The edit is already applied on its author's copy, and perhaps built upon. Servers never refuse an edit for its meaning. |
| At the author, told by servers from the last checkpoint's size | It is late by a checkpoint, absent offline, and cannot tell growth from the deletion that would mend it. |
| At the author, by encoding the layout when it may be near | A pass over everything for each edit near the limit. |
| At the author, from a count that is kept as things come and go | Chosen. It is exact for texts and ids, which are what can be large, and takes constant time. |

The solver stores equal texts once, but a snapshot does not, so texts count each time that they are used. A seeded test checks
that the running count equals that of the same layout loaded afresh.

The limit is 256 MiB, to leave as much again for edits that their authors made without seeing each other's. That is a margin and not
a proof: two laptops that each add 200 MiB offline to a full layout would pass it, and their edits must still be saved.

With labels of random text through `loft client`, the status warned at 203 MiB, the next batch past 256 MiB was refused, a move was
still saved, and a new client opened the layout in 12 s (development build, load average about 27).
