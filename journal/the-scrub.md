# The scrub

**The problem.** A live layout that bad memory had changed was found only by comparing it with the trailing copy and the log since. That replays all that is unsettled, so it did not run during a long cut, and mending needed a majority.
Meanwhile each checkpoint took the damage to the disk, and the log that could have undone it was trimmed.

**The rule.** A checkpoint is written only if the last one, with the server's own log replayed on it, has the live layout's digest and the same register. Otherwise the run ends, the next starts from the disk, and it orders one reload.
There is a checkpoint at least once an hour. So each checkpoint is borne out by the one before, with no peer and no settlement.

| choice | why |
|---|---|
| A lane of its own | The archive lane checks large edits and fills gaps, so edits would wait behind a replay there. The live lane adds one digest to each checkpoint |
| End the run, and do not swap the layout in place | The judge's clone, the cached snapshot and the feed come from the same memory. A start rebuilds them all, by code that every restart tests |
| A blob remembers that a reload is owed | The copies have moved to other servers by then, and in a cut no ruling can be had until the heal. Raising a doubt would have ordered the reload for free, but a server in doubt offers no digests, and those are how copies in a cut find out |
| An unreadable disk does not stop the checkpoint | Memory may then have the only sound layout. A lone server would otherwise lose everything to one rotten sector that the checkpoint was about to replace |
| During a doubt, a difference goes to the audit | With a fork, the layout depends on the order of arrival, which the log does not record, and an audit may have replaced it. Ending the run would let one modified client restart every server. During a cut the audit is made again |

**A wrong guess.** I first deleted the hourly comparison with the trailing copy, as replaced. But the two see different things. The scrub cannot see damage that is already on the disk with a sound checksum, as after a patch from a damaged peer, nor any in the trailing copy. So both stay.

**The risk** is a difference that is no damage, since all servers would then restart at about the same time. The simulator scrubs at every checkpoint, from one each few hundred bytes of log, and fails a seed in which a server stops or cannot replay a sound disk.

**Cost.** A further layout in memory, and one core for the time of a start, at each checkpoint. [What no check can find](three-things-a-server-cannot-know.md) remains.
