# Telling damage from a torn tail, and a restore from a restart

A server that starts with less than it once synced, and does not know it, can form a majority with a lagging peer and
lose a saved edit. A server that distrusts its disk too readily cannot restart after a power loss without all its peers.
So the store has to sort the two as well as a folder alone allows.

## The end of the log

| rule | what it gets wrong |
|---|---|
| Stop at the first bad record | Takes any damage for a torn tail. |
| Bad, with a good record after it, is damage | A commit holds many records and its sectors land in any order, so a plain power loss would look like damage. |
| Each header names where its commit began; bad, with a header from a *later commit* after it, is damage | Right about power loss. Blind to damage in the last commit, and to a file cut short at a record's end. |
| That, and a second fsync of a "synced up to here" file | Exact, at two fsyncs for each acknowledgement. |
| **That, with the same file written and never synced** (`mark`) | The mark can lag but never lead. Blind only to damage in the last commit together with a power loss. |

The table is reasoned; `crates/store/tests/recovery.rs` has a case for each failure in it. The mark's cost is below the
noise. A 200-byte append and `fdatasync`, two runs of 1,500 a log, on ext4 on a shared 32-core virtual machine:

| p50 / p99, ms | one log | nine logs at once |
|---|---|---|
| no mark | 0.28 / 0.64, 0.20 / 0.53 | 0.43 / 0.89, 0.42 / 0.84 |
| mark (chosen) | 0.24 / 0.57, 0.21 / 0.52 | 0.36 / 0.76, 0.44 / 0.89 |
| mark, in a file filled with zeros beforehand | 0.18 / 0.38, 0.15 / 0.28 | 0.28 / 0.66, 0.30 / 0.66 |

Filling segments beforehand would save about 0.1 ms of a 10 ms target and write every byte twice. Not taken at first.

That was a wrong guess for other disks. On the separate machines a round of the log's worker took 1.8 ms, and the worker was busy 97% of the time,
so an edit waited for one and a half rounds. A 700-byte write and `fdatasync` there, twice on each of three machines: 0.70 to 1.06 ms appended, and
0.27 to 0.42 ms over zeros. A commit that passes the end of the file now writes up to 64 KiB of zeros after itself. No format changed, since a tail of
zeros was always a possible torn tail.

## What to keep of a damaged folder

Nothing: it is all renamed, and the server starts empty. Keeping the good prefix would shorten the catch-up, but a log
whose checkpoint is bad has no base, and the server would need rules for each partial state. Damage is rare, and the
empty-disk path has to work anyway. The price is that a cluster of one server cannot recover from damage by itself.

## Restored folders

A restored backup is a perfectly good log that is too short. The first idea was to record an inode number, but on ext4,
removing a file and creating it again gave the same number at the first try, and that is exactly what a restore does.
Birth time fixes that. Copying over the existing files keeps both, so the change time of the never-written `identity`
file is recorded too. A restore that skips unchanged files leaves `identity` alone, so the always-changing `mark` is
recorded as well. Disk-image snapshots defeat all three, and are left to the peers.

## Checkpoints beside the log

Writing 50 MB and syncing once stalled a concurrent log commit for up to 16.5 and 15.2 ms in two runs. Syncing every
2 MiB cut that to 4.1 and 4.7 ms, and raised the p99 from 0.55 to 1.05 ms. The stall matters more, so blobs sync in steps.
