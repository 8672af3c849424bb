# An import behind a curtain

## The problem

A real ship has a million shapes with 15 further attributes each, and 3 million constraints: a file of 621 MB, and 20 million ops. An import was one edit, and
an edit may have 4 million. Even 50,000 lean shapes held everybody's edits for 2.6 s, since each copy merges an edit in one go. An import must be all or nothing.

## The options

Only the last was built.

| option | against |
|---|---|
| one compact edit, with a shape and its attributes as one op | Our first plan. No two wishes may share a rank, so each attribute needs its own part, and an edit has 2^27. Five million shapes need about 132 million of those 134, with no alignment. Every copy would still stall for the whole merge, which we later measured at 10 s for a million |
| several edits that travel as one batch | No limit on size, but the same stall. The outbox, relays, the intake and cuts would each have to keep them together |
| send the bytes ahead, and apply them on a last word | The same stall, and unapplied bytes in snapshots and patches |
| each copy merges it on a clone, and goes on with the old layout | Twice the memory, and later edits must overtake it |
| plain edits, deleted again after a crash | People see half a ship, and build on it |
| **plain edits that are hidden until the last** | Readers must pass over what is hidden, and somebody must clear up |

With the last, no stage ever sees a large edit, so the log, the feed, the judge and the trailing copy needed no change. Hiding took one bit set in each registry, since
nearly all readers go through ids or slots. Identities still find hidden things, or settlement would take them for deleted.

The curtain is a shape and not a new table, so no format changed. The hard part was the race between a slow importer and whoever clears up. If raising wins, a half-swept import shows. If abandoning
wins, a confirmed one vanishes. Two locks on one attribute already get exactly one acceptance, so we used that.

The file is solved on a clone first. That nearly doubles the time: solving and saving could overlap, or be one pass. But a bad last line is the usual failure, and would then make every copy merge and delete a million shapes.

## What we got wrong

- The simulator showed loads in plain sight. A copy had taken a new writer and begun another import, and the first one's loads went behind the wrong curtain. Each load now says whose it is.
- A file of exactly 5 million shapes was refused after six minutes, because the curtain counted as one more. Our first fix kept a count that opening a snapshot did not.
- We had the servers take a raised curtain away, so the digest changed seconds after the command had ended. The importer now does that.
- Patience was a flat 30 s, and an import was given up on a machine with a load average of several hundred. We did not find what had stalled it. Patience now grows with what has been sent.

## Figures

Single runs of `bench/real_ship.py` on an idle 32-core EPYC, at `58e071cd`, in seconds. Nine servers are three sites, 80 ms apart. Each run ended with one digest.

| shapes; servers | 100,000; 3 | 1,000,000; 3 | 1,000,000; 9 |
|---|--:|--:|--:|
| import | 5.5 | 62 | 70 |
| the importer's peak; a server's by then, MB | 209; 527 | 1,401; 1,854 | 1,398; 3,375 |
| `loft export`: jsonl, csv, svg, dxf, drawio | 1.4, 1.0, 1.5, 1.7, 1.6 | 9.6, 9.8, 10.8, 14.6, 13.3 | |
| `GET export` | 0.6 | 4.2 | |
| problems | 0.08 | 1.1 | |
| find; digest; sync | 0.01; 0.18; 0.02 | 0.07; 1.5; 0.01 | |
| release | 2.1 | 7.9 | 15 |
| backup; restore | 0.9; 2.0 | 6.7; 12 | 6.8; 20 |
| the longest wait for an edit during reads, a release or a backup, ms | 24 | 23 | 59 |

`loft export` opens the layout twice, which is most of its time. DXF is still written by one thread.

A copy of the real ship merges one load in 5 to 16 ms, and lowers or raises a curtain in 25 to 50. We did not time the load at which a large hash table doubles.

**Pace.** Those runs had loads at least 16 ms apart, and up to 100 ms while colleagues edit. Importing 50,000 real shapes at 3,000 edits a second with nine servers, the longest wait was 497 ms with 12 copies of a million shapes, and
3.4 s with 96 copies of 250,000. There, over 100 layouts merge each load on one machine, which by our sums filled it. The intervals are now 10 and 250 ms, and a second thread packs each load. Those changes were not timed on an idle machine.
A fixed pace cannot suit every copy: one that is slower than the importer falls behind until the loads end. Only word from the copies could mend that.

## The history

It was thought to need no change. But after an importer was killed, `loft history` said that its user had created shapes which never showed, and once the file was imported again, each had
"another shape with this id" in its past. The history now leaves out a shape that was made behind a curtain with no accepted lock to raise it. It finds that in its own rows, so no format changes, and
the answer is still the same at every server.

## An import that showed and was given up

A curtain first rose with a lock that was only pending, as any definition shows at once. Seed 105001342 had an import end at a cut-off site while the other side gave it up. People built on it, and the sweep took their work with no notice.
The checker mostly missed this, since a sweep names what it removes, as a person who had seen it would.

| option | why not, or why |
|---|---|
| Tell those who lose work to a sweep | Built. Three causes were mended, and five seeds still failed. The work would be gone all the same |
| One lock that forbids giving up, and once that is accepted, an edit that shows the import and ties it | An importer that dies between the two leaves an import without its ties |
| Keep the ties out of force until the verdict | The arbiter judges by what is in force, so it would need a second way to judge |
| **Rise only on the accepted lock** | Chosen. What has shown is never swept, which the checker now holds. It costs one verdict's wait, which the importer had anyway |

During that wait the ties are in force and hidden, so an older shape can move for no visible cause. A shape's lists leave them out. Deleting the shape does not remove them knowingly, so they are rejected as missing, and the importer hears.

Verdicts on loads are printed, even for an import that then fails. Holding them back would put millions into the moment that it shows. We dropped them for a while, and that broke the client's contract, which is to print every final verdict.
