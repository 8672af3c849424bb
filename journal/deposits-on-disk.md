# Deposits on disk

**The problem.** [Packed](a-day-of-deposits.md), a day of a site's deposits is 300 MiB. That was in every server's memory, in each checkpoint and in each patch, and again in the trailing copy while the cut at the end put its stragglers aside.

**The rule.** A checkpoint first moves its deposits' edits to files of about 1 MiB, which are named by their contents. The ledger keeps an entry for each run of a queue. Nothing that is stored names a file that its folder lacks.

| option | why not, or why |
|---|---|
| Map a file into memory, under the same bytes | The process would look smaller, and checkpoints and patches would not be |
| An index into the log | A server that is patched has no log of them |
| Files, which a patch carries inside it | Each patch would again be 300 MiB, at both ends |
| Have every server make the same files, so that any can supply them | Merging would become part of the protocol, and a patch cuts a queue anywhere |
| **Files, which a patch names, and which are fetched before it is merged** | Built. Whoever holds a patch then holds its deposits, as before, so hand-overs and refills need no new rule. It uses the search that fetches volumes |

Filing at a checkpoint needs no timer or state of its own. A deposit takes far more in the log than packed, so the 64 MiB between two checkpoints leave a few MiB in memory. It also says when a file may go: after the next checkpoint that does not name it.

**One merge does two jobs.** A patch used to replace a whole queue if its maker was ahead in that stream, and the taker would then have needed all of the maker's files. Now a ledger keeps its own deposits, and takes only those beyond its batches.
The same function, with the sides swapped, puts a checkpoint's filed deposits in place of the live ledger's, though more have come and some have been released meanwhile.

**A release in the middle of a file** only raises the entry's first batch, since the server's thread may not read. Its count of edits is then in proportion, so the metric can be off by part of one run while a backlog is released.

**What I nearly missed.** A pack could not be opened beyond 1 MiB, which merging never reached and one large edit does. A backup reads deposits long after it has taken them, so it holds a lease on their files. And naming the unseen work for a `--without` ran on the live lane, where millions of edits would have held up that server.

The stragglers of a cut go to files in the same way, and are read back as their time comes. An interim keeps its own packed, where it had two plain copies of each.

## Why verdicts waited at the return

They had waited 23 s once. With 600,000 edits of 20 people it came again at the first try: 36 s, while saving and seeing took under 0.4.
My guess was a queue at the judge, since the pace of a release heeds only what sites show. The logs said otherwise: the wait began with a doubt, near the end of the release, and ended when the arbiter had rebuilt its layout from all 600,000 edits.

A second run printed each edit that a release had though it was shown already. There were many. A copy that changes servers deposits its last few edits twice, in two queues, and queues were released one after another. Servers keep the fingerprints of only 130,000 edits, which is 7 s of a release, so a later repeat cannot be told from a fork.
I did not catch that in the run that waited, so this is the likely cause and not a proven one.

| option | |
|---|---|
| Drop an edit whose number is shown | It may be a clone's, and is saved |
| Keep fingerprints for the whole release | 16 bytes an edit, which is more than the edits take |
| Release all queues by time | It cures these repeats, but not a copy that sends all again. Everybody would wait for news until the very end |
| **A queue goes next if its first edits may be shown already** | Built. They are then still known, and are left out |

The same run showed several servers releasing the same edits in the first seconds, while the others waited up to 5.8 s. Each began with its own deposits, and the rest took their turns 300 ms apart, sooner than a keeper could be heard of. A backlog now goes by the roster's order alone, with turns of 1.2 s.

A true doubt still costs a rebuild from the last cut, and verdicts wait for that.

## Figures

Three sites of three, 80 ms apart, as development builds on 32 crowded cores. A site is cut off and killed, 20 of its people drag at 3,000 edits a second, and it returns. The waits are the longest of two people at the other sites, in seconds. Each row is one run, and the load differs, so they do not measure the rules apart.

| | edits | load average | saved | seen | verdict | a doubt |
|---|--:|--:|--:|--:|--:|---|
| before | 600,000 | 150 to 165 | 0.15 | 0.40 | 36 | yes |
| repeats go first | 600,000 | 150 to 175 | 0.56 | 3.6 | 5.8 | no |
| and one server begins | 800,000 | 70 to 90 | 0.15 | 0.60 | 0.58 | no |

The last run ended 75 s after the return, before its `sync` had. Its live checkpoint had 0.1 MB, beside 1.7 MB of files. No day was run.

**Left.** A `bom --without` there took 3 s of processor time, most of it to name the unseen work, so an hour of a site's deposits would take about 10. Each file could hold the few edits that name all of its shapes. That is not built, and a backup still unpacks all.
