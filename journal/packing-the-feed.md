# Packing the feed

On separate machines a server with 45 copies sent 22,000 packets and 12 MB a second, and that took its two cores. And
16 MiB of recent feed lasted about half a minute, so a laptop that was away for one had to load a snapshot.

Measured on 59,858 edits of the generated full-size traffic, 400 writers, one edit a batch:

| form | bytes an edit |
|---|---|
| the edits alone | 55.6 |
| feed items in postcard | 71.1 |
| each edit as its byte difference from its writer's last, and streams by slot | 18.8 |
| the same in chunks of 5,000 that each stand alone | 19.2 |

Packing takes 0.34 µs an edit, once for all copies, and unpacking 0.13 µs. I did not try a general compressor. A frame has
about 13 edits, from different writers, so the likeness is between frames, and a shared window is awkward when copies
join a stream that is encoded once. Here a join only empties the tables.

Old feed is stored as those chunks, ready to send. 24 MiB holds over six minutes, and a resume re-encodes only the
chunks that the copy has part of.

Packets are cut by spacing sends 0.1 ms apart for each copy: 222 a second for 45 copies, in place of 500. That adds up to
2.5 ms for the last copy. An author is acknowledged separately when the feed must wait, so saving is not slowed.

## Memory after an import

One server, the full layout, resident MB:

| allocator | after the import | after a restart | a copy |
|---|---|---|---|
| glibc | 940 | 485 | 247 |
| glibc, fixed mmap threshold | 860 | 474 | 232 |
| mimalloc | 741, later 633 | 556 | 322 |
| glibc, with `malloc_trim` after any job over 200 ms | 479 | 484 | as glibc |
