# Two edits under one writer and number

Both edits are now kept: see [keeping both clones](keeping-both-clones.md). The mending described here still spreads that.

**Problem.** A modified client, or a clone of a running one, sends different edits under one (writer, number) through two
servers. Each server keeps whichever comes first. I wrote the scenario first: one twin sets `A.x`, the other deletes `A`, and
after a `sync` two honest copies disagreed. Trailing copies agreed all along, which is why `loft status` saw nothing.

## Options

Only the last was built, so only it has numbers.

| option | why not |
|---|---|
| Prevent it: one server or site owns a writer | Failover and a laptop that changes sites would need agreement before saving. |
| Keep both, as two writers | Identities are (time, writer), and two sides can share both. Other people's edits already name them. |
| Take the loser back in place | A deletion destroys what it deletes. |
| A running hash for each writer, sampled on the live side and checked by the trailing copy | A patch replaces the hash and hides the difference, and most servers take over a peer's trailing copy after a heal, so they never pass the sampled number. Equal hashes also do not prove equal layouts: an honest edit can name an identity that the loser made and that a later edit of the winner makes again. |
| Replace every live layout with the arbiter's | Each server would still need its log for what the arbiter had not seen, and settlement would lose its exactness. |
| Doubt cheaply, then rebuild from the trailing copy and compare (chosen) | |

The choice that made it small: a doubt need not be right. It only starts an audit, and an audit that finds nothing costs a
clone and two digests, and no reload. So detection can be crude where proof is hard. Fingerprints of recent edits keep the
ordinary resend after a failover from costing even that.

For a patch there is no edit to compare. The ledger keeps the batch that brought each writer's last edit. If either side has
the other's, it has seen every number up to there, and would have doubted already. If neither has, the writer was at work on both.

Mending a server is not enough, because its copies may have moved. A change to the register is a ruling that every server
comes to, so each restarts its feed there. That needed no new message for copies or relays.

## Numbers

Dev profile, 32-core EPYC at a load of 70 to 90, single runs.

| | |
|---|---|
| the ledger's cost for an edit, 4,000 writers, three passes | 94 to 150 ns before, 498 to 665 ns after |
| full layout, idle: doubt to mended layout; heal to the end of a `sync` | 1.3 to 1.4 s, of which 1 s is the grace period; 4.5 s |
| a server's memory then | 336 MiB, 477 at the peak, 321 after |
| at 3,000 edits a second | one reload for each of 6 copies, nothing unsaved or lost, one digest. The longest wait to be saved was 2.1 s, and 3 edits were overdue |
| 1,500 simulator seeds with no forker | 1,240 audits in 185 seeds, and none found a difference |

The last row is the evidence that trailing copy plus log equals the live layout byte for byte, in the middle of a storm.

## What went wrong

- **I blamed suspects.** With no proof, a server that had to mend named every writer that it had doubted. One seed of 600
  named an honest writer that had resent across the same partition. Blame now needs proof, and the trailing copy supplies
  it for patches, since it sees both edits.
- **A patch could have stopped a server for good.** Merging required the base's times to be no later than the layout's. A
  base from the later side of a fork breaks that, and the patch is in the log. Found by reading, not by a seed.
- **A `sync` could be starved.** It waited for the doubt to close, and an editor can raise doubts for ever without proof, by
  sending one large edit twice. It now waits for two audits at most.
- **A `sync` still gave the loser,** in one seed of 4,000. A copy reloaded at a server that had yet to mend a second fork,
  then moved to a sound one. A `sync` now also waits for peers' audits. A peer that dies or is cut off before it says so
  leaves the same hole. Closing that needs the copy to say where its state came from.
- **A clone that comes second makes no fork at all.** Its edit is dropped as a duplicate and acknowledged, and only its own
  copy differs. It now compares the feed with its outbox. Its edit is still lost: saving it again under a new writer would
  mean rewriting the identities in all its later edits.

## Not done

I planned to audit whenever the live and trailing digests differ at rest, to mend any cause. But if the bad memory is in the
trailing copy, that copies the damage to the layout that people see. It needs the peers' trailing digests as a vote first.

A rebase can take as settled a live layout that merged a patch from the other side, and so holds parts of both. Everyone
still converges on it, and the simulator checks only that.
