# A row for every run

A year-old cluster's largest server took 157 to 213 MB more than a new one's 552, against a bound of 10%. The manual put that down to tens of bytes for each run of a client.

## What holds it

One server was aged by `examples/age` with 398,000 runs and 5,475 losses, but only 4 wakings, which takes about a minute. It was then started again under heaptrack. At the peak, in MB:

| | before | with `loft_table` |
|---|--:|--:|
| The ledger's last edits, and their batches (`Ledger::writers`, `Doubts::tips`) | 70 | 51 |
| The tables of the live layout, the trailing copy and a checkpoint's clone | 52 | 25 |
| A checkpoint as it is read or written | 31 | 38 |
| Lost work, prints and the rest | 9 | 9 |
| all | 162 | 123 |

Each row has 32 bytes, so each of the four tables needs 12.7 MB. A layout's hash map took 17.3, and so did each clone.
I first took the ledger's 70 MB for slack in its persistent maps. Afterwards the stacks showed that the ledger is there twice at the peak, since the scrub loads the checkpoint again, with the file beside it: 56 MB for a moment.

## Options

| option | |
|---|---|
| **A sorted list that clones share, under a hash map of the recent rows** | Built, as one type for all four, with the same stored bytes. The recent rows join the list at 16,384, or a sixteenth of it, so a row costs a constant, and a smaller table is a plain hash map |
| Pack the list's rows | By arithmetic, about half. But asking after an old writer would unpack a block, and a merge asks for every shape |
| Drop the batches of retired writers | 12.7 MB. They tell a fork when two ledgers merge, however far behind one is |
| Forget old runs | A laptop may send an edit again at any time, and only this row says that it is a duplicate |

## Where that leaves it

A whole node with that folder and ten shapes, four seconds after it served, in three starts each on a busy machine:

| | new | aged, before | aged, after |
|---|--:|--:|--:|
| peak resident, MB | 72 to 74 | 250 to 256 | 216 to 218 |
| resident heap then, MB | 9 to 10 | 178 to 185 | 129 to 152 |

**That still misses.** The bound allows 55 MB, and the lists alone have 51. The main job was not run again, and the time for an edit was not measured.
A last edit has since gained 8 bytes, which adds 3 MB. To meet it, the lists must be packed or share their keys, the two layouts must share one, and the scrub must read a checkpoint without its tables.
