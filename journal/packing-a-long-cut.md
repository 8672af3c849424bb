# Packing a long cut

**Problem.** While a site is away nothing is settled, so no log is trimmed. That was 113 bytes an edit, or 29 GB a day at 3,000 a second, and a server kept as much free for each site, for the cut that ends the wait.

**Rule.** Once settlement holds up a whole segment, finished segments are packed in place, on the scrub's lane. Records keep their positions, so no reader knows. The heal's cut packs the volumes that it keeps beyond their share, so the room for it is reckoned from the packed log.

The figures are for one server's log after 150,000 generated edits at 3,000 a second, from 30 clients at three sites of three, on a busy machine: about four edits to a batch. Records' headers are dropped in each case, since their checksums are random.

| option | smaller by | why not, or why |
|---|--:|---|
| Settle without the site, and keep volumes in place of the log | about 2 | [Not chosen](without-a-site.md), and not enough |
| Deflate, level 6, which we had | 3.9 | Just short of a quarter |
| The same, with each stream's records together | 3.7 | I expected a gain, and it lost |
| Zstandard, level 3 or 9 | 4.3, 4.4 | Little margin, and a library in C |
| The lines' packing, by differences | not measured | It would make a form for the wire a stored one |
| **LZMA2, preset 1, in blocks of 512 KiB** | **4.9** | Chosen. About a second for a segment, which fills in 50 |
| The same in blocks of 2 MiB | 5.0 | Each read would unpack more |
| Preset 6 | 5.3 | Six times the work |

In a real cut, on the full ship with three servers and six clients, segments of 16.8 MB took 3.8 and 3.7, which is 4.5 times less.

**Costs.** A start, and the heal's cut, unpack what they read. Volumes are not packed as a rule, since that would be on the path of every `sync`. Edits of random text pack far less, and the room is reckoned from what they really take.

**How long the room lasts** is the free space beyond what the heal needs, over the log's growth on disk in the last ten to twenty minutes, once for the log and once for each site. Until the first segment is packed it errs on the short side.
