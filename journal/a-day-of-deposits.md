# A day of deposits

**The problem.** A dead site's 50 people could save `unseen` for nine minutes of their peak. Each edit was a deposit of its own, which counted as 500 bytes of 256 MiB.
At the site's return the others waited up to 16 s to save and 59 s to see each other, and a server took 2 GB. A working day is 28.8 million edits.

Reading the code gave five causes, and only the first was in the report:

| cause | rule |
|---|---|
| A deposit repeats its connection's vector, and an edit its writer and shape | The ledger merges a queue's deposits that rest on the same things, and packs their edits |
| Every server released its own at once, 256 KiB for each fsync, and the others took over after 300 ms | One keeper, at most 20,000 edits a second, and no more than two releases ahead of any site |
| Each copy sent all its edits again meanwhile. Beyond the fingerprints' window a second sight raises a doubt, and so an audit | A copy with over 2,000 deposited dials no node while it can deposit. Its server sends it away once those are out |
| A cut's stragglers waited in a sorted set, at about 100 bytes each. If nobody else had edited, all were due in one step | They wait packed, and count towards steps |
| A copy changed its connection every 30 s, and a server its proxy at every deposit. Each change begins a queue | The wait grows with the outage, and a proxy is kept while it answers |

## Where they are kept

| option | |
|---|---|
| Keep only the last step of each drag | Changes results: a colleague's removal keeps the value of its own moment |
| Only an index in the ledger, and the edits in the log | The least memory. But a server that is patched has no log of them, and spools carry no deposits. So a patch, a hand-over and a refill would each need a rule that keeps a majority's copy. Not built, for lack of time to prove that |
| Files beside the checkpoint | The same, and a lane to read them back |
| **Packed in the ledger** | Built. All that keeps a ledger keeps them. They are in memory, and in each checkpoint and patch |

So memory is bounded by the limit, and not by less. That is 384 MiB, since a patch must fit into a message of 520 MiB beside the layout.

A pack has each edit's batch, so that merging is no part of the protocol: two servers may merge differently, and a release or a patch cuts a pack at the exact place.
Four deposits merge once the first is no larger than the other three, so an edit is packed a handful of times, up to 64 KiB. The bytes lie by column, as differences from the edit before, and are deflated.
Deposits that follow another queue, or rest on more, begin a new pack. Otherwise two proxies' queues could wait for each other.

Holding a returning copy at the server was the first plan. It would have missed relays, and the first seconds of a site that has yet to fetch the deposits. The copy knows its own backlog, so the rule is there.

## Figures

Three sites of three, 80 ms apart, as debug builds on 32 overloaded cores. A site is cut off and killed, 20 of its people drag at random for 100,000 edits at 1,000 a second, and it returns
while they go on. The waits are the longest of two people at the other sites. Each row is one run, so trust only the large ratios. The rules were not measured apart.

| | load average | a server before the return | at most | saved | seen | `sync` |
|---|--:|--:|--:|--:|--:|--:|
| before | 215 | 118 MB | 305 MB | 1.4 s | 37 s | 45 s |
| after | 178 | 78 MB | 219 MB | 0.16 s | 0.89 s | 30 s |
| after, again | 158 | 80 MB | 255 MB | 1.6 s | 1.6 s | 30 s |
| after, without the merging of ended queues | 311 to 352 | 90 MB | 254 MB | 2.0 s | 21 s | 57 s |

The waits of over a second in the last two rows are not traced. At such loads the emulated lines between the sites count as full. With 600,000 edits at 4,000 a second the healthy sites fell a minute behind each other before the return, and no run ended.

The packs took 11 bytes an edit. By that a day is 302 MiB, or 79% of the room, and the alert fires after five hours. That is a straight line through 100 s: no day was run. A day's checkpoints and patches have not been timed.

**A wrong guess.** I expected 5 bytes an edit, and the first large run had 34. Copies on that starved machine changed servers often, and each queue leaves up to a dozen small deposits unmerged, which is the likely cause. So a queue is now merged whole once another follows it.

## Left

- A person with a long backlog has no news until it is released. After a whole day at the peak that is 24 minutes or more, and `sync` waits as long.
- A new run on a folder, or a copy whose site is back but cut off, still sends its backlog again. That can raise a doubt, as before.
- A backup of the last sites unpacks all deposits in memory.

## Dialling in an outage

A copy paused for at most 400 ms between rounds. After 16 failed rounds, each now adds 60 ms to the pause, up to 3 s in all. A failover is over long before, so it is unchanged.
The pause comes only before a round, since one that is widened to all sites would have had three. A server that ends a copy's deposits because it can serve it also ends the pause.
