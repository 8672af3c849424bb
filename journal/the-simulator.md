# The simulator, and what it found

## Problem

The promises are about rare orders of events, and real processes try few of them and cannot repeat one. The goal was 100,000
seeds in ten minutes on 16 cores, which is about 96 ms of CPU a seed.

## Decisions

**Our own event loop, not turmoil or madsim.** Servers and copies are already state machines, so there was no runtime to
replace, and the store has a `Disk` trait. I did not build the alternatives. A seed takes 35 ms of one thread for about 9
simulated seconds and 27,000 events (100,000 seeds in 250 s on 14 threads).

**Checkers map vectors to sets of edits.** My first plan was to ask each layout for `last_seq` of each writer. That fails as
soon as a copy forgets a retired writer, and a highest number hides a gap. So the simulator records every batch that any
server shows, and every edit with the set its author had. Causality and "never goes back" are then subset tests, and
convergence is a comparison with a layout rebuilt from the set. That checks a copy in the middle of a storm, when no other
copy has the same edits.

**Half the seeds never cut a corner on settlement.** An overdue edit excuses a run from the exact replay, so a system that
called everything overdue would pass. Half the seeds have a roomy disk and never give up on a site, the tests require over
a third to be exact (it is 50%), and a calm run may have no overdue edit.

**One fault is a script.** With independent random faults, "vote on an old disk" was caught in 35 of 3,000 seeds, and only
ever as a stall. Two rulings under one number need a bare majority, then a lost disk, then the opposite partition. With
that sequence as one fault, 3 of 3,000 seeds showed them, and 10 of 3,000 do on the later code.

## Bugs that it found

Rates are from the first run that showed the bug.

| crate | what went wrong | cause | seeds |
|---|---|---|---|
| server | A restarted server served without acknowledged edits | It paired a peer's first, empty offer with the standing that the peer had later | 12 in 5,000 |
| layout | An author never heard a rejection, or was told "accepted" | Retiring a writer dropped its rejections | 115 and 5 in 5,000 |
| copy | A verdict was reported up to four times | A reload replayed rulings that the copy already had | 33 in 5,000 |
| copy | A cloned folder was told "accepted" for a rejected definition | The original had heard the rejection, which clears it | 1 in 30,000 |
| consensus | No verdict ever again | Every server restarted before its first vote, all reported empty, and empty disks may not begin a log | 50 in 10,000 |
| server | The log stayed over its budget | Segments without batches were never trimmed, and one at the front hid the need for a checkpoint | 10 in 10,000 |
| server | The log stayed at up to six times the checkpoint interval | A checkpoint that covered almost nothing reset the count | 3 in 10,000 |
| server | A server without its site filled its disk | One unsaved batch pinned the log while other sites kept sending | 1 in 120,000 |
| server | A copy differed from its server: a judged definition was pending again | It put an edit back on a snapshot that had it, since the writer was retired and `Saved` came after `CaughtUp` | 2 in 120,000 |

[The server's side of these](bugs/what-the-simulator-found-in-the-server.md) has the fixes. No seed has lost a saved edit, or differed from the
replay in priority order.

**100,000 clean seeds are not proof.** After the last two bugs were found, and before they were fixed, an unrelated change
gave every seed a different run, and 100,000 of them passed. For the pinned log I added a fault (a server cut off from its
own site only) and a check (the budget holds while partitions last), which raised it to 16 in 20,000. For the edit applied
twice I added faster retirement and a check of the cause. Neither caught it in 20,000 seeds of the unfixed code, so the
simulator is a poor guard against its return.

**One behaviour stayed, [for a while](never-reissuing.md).** An edit from a clock far ahead was saved both as made and reissued in 78 of 10,000 seeds. 77 had a
cloned folder, and the other had servers whose clocks disagreed. Each holder reissues under its own new writer, so nothing
links the two. The checker allows it only in seeds with one of those faults.

## Where the checkers were wrong

- `sync` was expected to bring an edit that had since been reissued. It now expects the edit under its ticket.
- A site was held to every edit acknowledged there. A laptop that travels is told at its new site that an edit is saved,
  which is true of the old one (1 seed in 40,000). A site is now held to every batch of its own streams that anyone has shown,
  acknowledged or not.
- The log's slack was a guessed 4,000 bytes for one commit. It is now the largest write that the disk has seen, and the
  tighter limit found the two trimming bugs.
- Rest was sampled every 50 ms, in step with a periodic job of the arbiter's, so it never looked idle. The step is now random.

## Can the checkers fail?

Beyond the planted faults in the tests, I broke the code in eight ways, with 3,000 seeds each.

| change | seeds that failed |
|---|---|
| `sync` asks only its own site | 236 `Sync` |
| `sync` does not wait for settlement | 2,875 `Sync` |
| A copy is welcomed before the server has what it needs | 144 `Causality`, 124 `Convergence`, 71 `Order`, 4 others |
| The latest clock in place of the median | 29 `Time` |
| A file is renamed before its `fsync` | 1,796 `Recovery`, 369 `Liveness` |
| The folder is not synced after a rename | 822 `Recovery`, 234 `Durability`, 110 `Liveness`, 5 `Verdicts` |
| Damage in the log is taken for a torn tail | 28 `Liveness` |
| A blank server needs one peer fewer | 68 `Recovery`, 1 `Durability` |
