# A record that travels with settlement

## Problem

Each copy inferred lost work from its own layout, so every way of missing an edit needed another bounded list in the snapshots, and
each bound was a known issue: 16,000 values, 7,000 deletions, 255 forks, 30 days, one browser. The rule now runs once, in the
trailing copy. What it finds had to be stored for 400 days, be the same at every server, and reach each user without polling.

## Where it is kept

| option | why not, or why |
|---|---|
| In the history | That is fed by items as they become visible, in any order, and mended by its own protocol outside the simulator. It may have gaps, and a gap here would hide an entry or revive a dismissed one |
| Volumes that a server may lack, fetched in the background | The first plan, with a `has_gap` flag in each page. But work that comes after its shape's deletion needs the grave to know its winner, and so under whom to file it. That is a read inside the cut, and a server without the volume must then wait or differ |
| **Volumes that a server never lacks** | Chosen. A take-over already waits for the lender's volumes, and damage to any blob already empties the folder. So listing the record's volumes in the loan made "has a trailing copy" mean "has the whole record". No message between servers was added for it, and the flag went before it was ever used |

Compaction was left out. It would make a cut depend on reading old volumes in bulk, to save a read that takes 0.3 s after 400 days
of 4,000 entries a day (85 MB in 640 volumes). Runs sorted by key make that a quarter of the volumes.

Two traps were found by thinking about upgrades, and neither by a test:

- Servers come to a new release with checkpoints at different cuts, and replay the old release's cuts from their logs. Had those written rows,
  each server would have begun its record elsewhere. So a cut says whether it is recorded.
- A rebase keeps the arbiter's record. It is ordered just after disks are lost, when the arbiter may be an empty server whose peers are stuck in a cut and cannot lend.
  The order now waits while any peer's trailing copy is ahead.

## Closing an entry

The trailing copy knows writers, and not users or winners. It says "this range of writes was named" and "this attribute was written again". Filed as they
are, those rows would have had to be read by every user, since any might close a winner's side, and would have woken every copy.
So the record keeps an index of open entries, turns such rows into closings for two writers, and drops the rest. The index is bounded at 500,000. Past that the oldest
entries stay in their inboxes, and close only by hand. A Bloom filter in its place would have been exact, and would have needed the shared key again.

An entry carries its grave, once for each writer and shape. Looking graves up on reading cost a scan of every run for each shape that was alive, and let
the graves' budget change an inbox.

Servers do not leave out entries whose value shows again. That depends on the layout and not on the record, so it would have needed a push whenever
any such value moved. Every reader has a layout.

## Sync

`synced` must follow the entries, so it needs a cut over plain writes, which the marks allow only a second later. It asks the arbiter, who cuts ahead
of the marks. That makes overdue whatever is on its way, and an overdue removal costs a replay on a clone of the layout. So the arbiter hurries only
when no definition, removal or deletion is unsettled. With those in the traffic a `sync` waited out the grace period before, too.

The simulator allowed no overdue edit in a calm run. It now allows exactly those that a hurried cut passed.

| `sync` after one write, medians of three runs | 0.3.0 | now |
|---|--:|--:|
| nine servers on one machine | 30 to 35 ms | 44 to 62 ms |
| with 80 ms between sites | 110 to 118 ms | 211 to 231 ms |

That is one more round trip, for the cut's commit. Waiting for the marks would have cost about as much as a `sync` after a definition does, 1.2 and 1.45 s.
The request could go out beside the inquiry and save that round trip, but the cut would then pass edits that other sites had already saved.

## What the checker found

The simulator states the rule over the set of saved edits, and compares every server's inboxes with that. Of the first 300 seeds, 3 failed.

- One edit wrote an attribute and deleted its shape. The earlier entry for that attribute stayed open, since the deletion dropped the note of the loss first. Mended.
- Twice, a user's write came late from one copy, after their later write from another had been settled and knowingly replaced. Nothing then remembers that
  the late one was not their last. An exact answer needs each user's last write of each attribute for ever. The notice is true as far as it goes, so it stays, and the
  checker allows that one order. My first statement of it went by batch times alone, and failed 1 seed in 2,400 where the write had simply missed its cut.

Once copies followed their inboxes, one seed in 200 never came to rest: its pages had room for 0 bytes, and so took no row. And with runs as small as the
simulator's volumes, a new server fetched 315 volumes of a row each, one for each round trip. Runs now have a least size. Fetching is still one volume at a time.

A rejection could not be read from the inbox alone: its entry may have been dismissed elsewhere, and the definition would then have been called accepted. Rejections
are rows of their own, which nothing closes. They are sent only for the writers in a connection's hello, so a rejected import is not downloaded by every later tab.

## A heal that took 16 to 40 s

With a disk budget of 1 MiB, a partition of 18 s at 1,000 edits a second healed so slowly on a busy machine that a `sync` timed out. Release 0.3.0 took 1 s. The guesses were the watch's cost for each
edit, routing, and starved threads. Tracing the trailing lane's system calls showed files instead: one heal wrote about 850 volumes of 1 KB, with four syncs each, and then removed nearly all.

| at a load of 55 to 130 | files that the lane replaced from the partition on | from the mend to the cut's end |
|---|--:|--:|
| 0.3.0, a release build | 13 to 15 | 0.9 to 1.1 s |
| every volume written | 2,518 | 10 s |
| only those that are kept | 192 to 205 | 1.5 to 3.7 s |
| and a run under 128 KiB as one volume | 65 to 77 | 1.1 to 1.8 s |

Splitting a run saves a reader three quarters of it, which is nothing at 8 KiB. Larger runs would have saved more files, but the simulator's short runs would then bind none.

The watch and the record do make the trailing copy dearer. Without the disk, with assertions on, an edit that moves one free box takes 4.8 to 5.2 µs and not 1.0 to 1.2, and a frame of a drag 2.4 to 2.8 and not 0.6 to 0.7.
At 3,000 edits a second that is 1% of a core.
