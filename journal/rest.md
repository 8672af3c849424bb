# Rest

A yard keeps every ship that it has delivered. An idle server took 1.8% of a core, and 300 MB at the full size, so 500 layouts of nine would take 80 cores and 1.3 TB.
Figures are from release builds without LTO, on a 32-core EPYC that other work kept at a load of 40 to 110, with folders in memory.

## Why not just stop them

A start cannot tell an intact disk from one that went back with no trace. So after a stop `sync` needs all nine servers, and verdicts eight
([why](bugs/a-sync-after-an-unseen-rollback.md)). Among 1,000 machines some are always dead.

| option | verdict |
|---|---|
| a mark on the disk that says "stopped cleanly" | wrong: a disk that goes back to an earlier rest has one too |
| a ruling that all rest, on every disk | wrong in the same way. Two servers wake and save, one goes back, and it and the third agree that nobody woke |
| a process that drops its layouts and timers | right, but 8 MB and 25 threads each, every task must learn to pause, and an upgrade restarts them all |
| **a bookmark in the machine's memory** | right, and nothing runs |

What makes a running server trustworthy is only that its memory is newer than any snapshot of its disk. Eight bytes of memory do as well, and the machine can hold them.
So rest is a pause to the protocol, which the promises cover already, and the servers need not agree on it. The Raft replica keeps its incarnation, since a new one
is safe only once a round has made a majority know it.

`loft cluster restart` hands bookmarks on through a file in memory. I rejected a file on disk that names the kernel's boot, since a volume can go back without a reboot.
After a real restart a machine must run each server once. Left until somebody calls, a year of reboots would leave no bookmarks, and the first dead machine would stop `sync`.

## Going to rest together

Links are dialled again every 100 ms, and a dial wakes. So the last server up would wake the first to go, for ever. A server that sees only drowsy peers now dials with another first byte, which wakes nobody.
All that keeps a server awake must stay true when its peers go, so having an arbiter is not part of it. Being settled is: a site that saved during a cut stays up, and wakes the others at the heal.

Two wrong guesses. I let a server with a bookmark become a member alone after 2 s, as a paused one is. In 9 of 500 seeds it then served without edits that its site had saved while it rested.
And I counted an audit as work, so polling `loft status` would have kept a layout awake.

## Waking a full-size layout

Nine machines, 80 ms between sites, 250,000 shapes and 700,000 constraints. These are seconds from starting `loft client`, three runs each.

| | open | first verdict | `sync` |
|---|---|---|---|
| awake | 0.4 to 1.0 | 0.6 to 1.1 | 1.8 to 2.3 |
| checkpoints written before resting, and peers dialled before reading | 2.9 to 4.7 | 3.0 to 4.8 | 4.2 to 5.9 |
| **and layouts built after serving begins** | 0.9 to 1.2 | 1.6 to 2.2 | 2.2 to 2.5 |
| the same, with a machine dead at each site | 0.8 to 1.3 | 1.6 to 1.9 | 2.1 to 2.6 |

Building the live layout and the trailing copy was about 90% of a start's 1.6 s of processor time. Loading both at once would gain nothing on a small machine. But saving needs neither, and
the live layout was built only to be written out again as the snapshot that it came from. The first copies now get the checkpoint's own bytes, and the server serves after 0.35 s.
The floor is the copy's own 0.6 s. Volumes of past edits can be 1.5 GB, so only the daily wake reads them first.

## What stays

An awake server with no copies still takes 1.8% of a core: 1.4% is the engine's 150 wake-ups a second, for reports, heartbeats and beats. Those set how soon a death is noticed. I left them,
since that state now lasts 30 s, except in `main`.
