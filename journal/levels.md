# Levels: upgrading node by node

## The problem

One number stood for the copies' protocol, the servers' and the rules, and every connection demanded that it be equal. All three releases so far changed it,
so each upgrade stopped every node, signed out every tab, and stranded any script without `--dir`. Postcard is positional, an unknown op cannot be skipped,
and equal digests need equal rules, so the number could not simply be ignored.

## Options

| option | what it needs | outcome |
|---|---|---|
| each link agrees on a level, and encodes for it | two encoders for each changed message, and the feed encoded twice | rejected: the feed is encoded once for all copies, and an edit's bytes are its fingerprint |
| self-describing messages, with unknown fields skipped | larger messages | rejected: a copy that skips an op shows a wrong layout, and does not know |
| **a level only adds, and nothing new is used until all nodes have it** | a number in the register | chosen |

Reading the code showed that the hard half was there already. Every decoder of an edit or ruling fails on an unknown tag: a server's worker ends its run, and a
copy hangs up before it moves its vector. So if a change of rules always rides on a new tag, an old program can never compute a wrong answer. It can only stop.
Levels are then about staying available, and none of their races can cost a right answer.

## What followed from that

- **No protocol decides readiness.** The first design had each server announce its level in the register at every start, so that raising was one compare-and-set over all of them.
  That adds nine rulings to every start, misses relays, and still races with a node that has gone back and not yet said so. Asking every node for its status has the same race and no cost.
  The loser of the race stops, with a message.
- **An outdated copy is not turned away.** It is told the level, and is right for as long as it can read. Turning it away at the ruling would have lost the unsaved edits of a client with no folder.
- **A running client starts its successor as a child,** and passes its input on. With `exec`, the lines that it had read ahead would be lost.
- **No constant gives a new cluster's level.** The first server to find none notes its own. Backups leave the key out, so a restored cluster has its program's.

## A wrong guess

At first, nodes refused the hello of a node below the cluster's level. The test that starts the old program after the raise then hung: it was refused by all, so it never
caught up, so it never read the register that would have told it to stop. A server's hello now carries the cluster's level, nobody is refused for being one behind, and the old program ends at
the first peer that dials it.

## Testing

`LOFT_LEVEL` gives the program another level, so one build plays both releases. That shows the order of events, the handovers and the gates. It cannot show that a real
earlier build reads all that a later one sends below its own level: a change that alters an old message in place would pass. So a release must also be tried beside the last one.

## Dropping level 6

Raising the program to level 8 made level 7 the oldest that it speaks, and ten gates, two messages and a second key for publications went: about 400 lines. What reads or replays older data stayed. The messages' tags are held by empty variants, since the encoding is positional.

One surprise: the copy's scripted tests had all run at the lowest level, and so without deposits. Four failed as soon as that level had them, because their one scripted connection went to the depositor. A default level that moves with each release changes what old tests test.

The sample of 0.5.0 has everything twice: once behind the checkpoints, and once only in the log, which is replayed. It keeps the answers that 0.5.0 gave, before and after a client folder's overdue removal takes settlement through the log again.
