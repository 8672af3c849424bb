# Vectors that stand on the seals

**The problem.** Each start or waking of a server adds a stream, and a server's vectors listed every stream that there had been. `Seals::compact` was quadratic in those, and ran after every fsync.
A review found it by reading. The engine's time for an edit was 129 µs when new, 613 after 1,000 starts, and 2,792 after 2,000. Ten wakings a day of nine servers make 33,000 streams in a year. No benchmark saw it, since each began with a new cluster.

| option | |
|---|---|
| Walk two sorted lists | 38 µs for 10,000 streams in place of 48,000. But a poll compares and clones dozens of vectors, so a year would still cost milliseconds |
| Hold only compact vectors | Flat, but every comparison then needs the table and both sides' rulings. Sets with no rulings, such as what a cut covers, cannot be compact at all. Three earlier bugs were of mixing up the two forms |
| **A vector keeps a share of the table, and the number of its first seals that it covers** | Built |

Rulings seal in one order, so two such bases have the shorter in common, and an operation costs the listed streams and the seals between the two. A vector is the same set as before, and has the same bytes.
So no stored form changed, and forgetting to fold one can cost only time. Each seal has a hash of all before it, since an arbiter's table runs ahead with rulings that may never commit. A seeded test compares every operation with plain maps, over tables that part ways.

The price of that safety is that a slow vector is silent. So `vector_steps` counts the entries that a thread goes through, and a scenario holds a cluster to its own count from 100 wakings before.
With the ledger's folding taken out, that count is 1,814,151 against 52,292. On a real server that is killed 1,200 times, in a debug build on a busy machine, an edit took 561 µs before and 570 after.

## What else grew

| | now |
|---|---|
| A vector was read as a list of at most 65,536 | **After two such years no server could have read its own checkpoint.** Only its size bounds it |
| A request for a gap had two whole vectors: 800 kB after a year, for each lost packet | From level 8 it leaves out sealed streams. One for a trailing copy's batches names only the streams that it wants |
| Each tick went through the log's floor, and each trimming listed every stream as missing again | Only what is beyond the trailing copy, and what has gone since the last |
| Marks that were read from a trimmed log lacked the oldest streams, so could stand on nothing | They are given the streams that have left the log |
| `Ledger::writers` and `Doubts::tips`, a row for each run of a client, were cloned on the engine's thread for each checkpoint, patch and relay | A persistent map, `immutable-chunkmap`, with the same bytes. `imbl` has another licence, and `rpds` a node for each row. [A table of our own](a-row-for-every-run.md) has since replaced it |
| The history built three sets of every stream each second, under its lock | One look-up for each, and sets only of those that are not whole |

**What still grows,** off an edit's path: a checkpoint, a start, a patch, and the layouts' own tables of writers. Three things are on the engine's thread, and rare:
a ruling that seals copies the table, a run's first trimming lists every stream, and a relay's first connection or a patch encodes every writer.

## An aged cluster to measure

`node/examples/age.rs` runs the product's servers on the folders of `loft up`, in virtual time. Writing a ledger by hand would have taken seconds, but would have aged only the tables that we had thought of.

A first trial had 15 days' past, 2,000 shapes and 300 edits a second, in a debug build on a machine at a load of 120. By turns, a server took 158, 179 and 176 ms a second when new, and 178, 191 and 193 when aged.
That is 7 to 12% more. In an earlier profile, 3% of an aged server was the vectors' assertions, which a release build leaves out, and 1% the writers' maps. The rest was not traced.

## A whole year, on an idle machine

With 32,851 streams and 397,852 writers, on a release build, a server took 10% and 2% more processor time than a new one, and 38% and 28% more memory. The p99 was 2.4 ms more in one run and 0.5 less in the other. Both ended on one digest.
Ageing was guessed at five minutes and took about ten, so the limit of 13 that was set for the whole ended it before a third pair. Where the memory goes was not measured.
