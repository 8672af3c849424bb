# Checking rounds, paced feeds and large edits from outside

A model wrote this checker and this entry. It had written none of Loft, and the checker shares no code with it. The last runs had the product of `d4434d3f`, with [rounds](one-cadence.md) and [paced feeds](feeds-that-listen.md). They found no loss and no wrong answer.

## The method

Nine or twelve clients and a script on the API edit a real cluster. Each edit sets its writer's counter, so every read says which edits it has. Four clients drag. All paste 1,000 to 5,000 tied shapes, move and delete those, tie, untie and change gaps, and define loops against each other.
The history gives the priorities, and a model of rigid groups replays the edits in that order. Each run ends by killing every node and asking again. Except in the runs with racks, a disk at each site is wiped first.

| promise | the record must show |
|---|---|
| An acknowledged edit is saved, once | It is in the last export, and in each node's first answer after the last kill. So is each that a colleague saw, or that a client's folder kept. Three histories list it once |
| `saved` means that a majority has fsynced | While a preloaded library delays the fsyncs of two servers at every site, no edit is saved or seen sooner than that delay |
| Copies agree, and constraints hold | One digest and the same bytes everywhere. Ties hold in every export. Each read's dragged values are those of the priority order of its edits |
| A settled layout is the priority order | Each release and `loft export` equals the replay, in every shape and tie |
| Own edits show at once, and none before its past | Each read has its author's edits, whole, and all that theirs had seen. No copy or node goes back. An edit outranks what its author had seen |
| The same definition is rejected everywhere | Exactly one of each loop is out, with one reason and blame. Nothing else is rejected |
| A cut-off copy loses and reorders nothing | Acknowledgements come in order, and a killed client's folder delivers |
| `sync` and releases have all that was saved | Each has every edit acknowledged before it was asked for. With `--without`, every one that a present site saved for its own people and showed. A release's bytes never change |
| A rack's death stops nothing | A release succeeds while one at every site is dead |

## The runs

| runs | faults | saved edits |
|---|--:|--:|
| Kills, pauses, wiped and rolled-back disks, cuts and thin lines, overlapping. Three sites, the same with TLS and relays, and six sites | 103 | 37,062 |
| The same with many large edits, at three sites and six | 56 | 7,177 |
| One of three sites, or two of six, is cut off and then dies. Deposits, releases without it, wipes and a power cut at the rest, and kills at the return | 77 | 33,473 |
| A rack at every site hangs, loses its disks, and dies, at three sites and six. At three it stays dead until it is replaced | 38 | 22,452 |
| Busy feeds, with pauses of 2 to 200 ms, stopped clients and unread output. Direct, through a proxy that stalls and resets, and through relays | 55 | 112,939 |
| Steady feeds, while a copy's node is killed, paused or isolated. Four runs | 70 | 54,550 |
| A cut of 45 s that heals by patches | 40 | 27,471 |
| Fsyncs of 20 to 2,500 ms | 7 | 12,877 |
| Clients of 0.5.0 beside new ones, on new servers at level 7 | 30 | 31,815 |
| An upgrade from 0.5.0, node by node, with faults between | 53 | 32,987 |

In all, these 20 runs had 21,214 `unseen` edits, and 148 pastes, 77 moves and 108 deletions of 500 shapes or more. The judge checked 46,405 reads, 595 `sync`s and 88 releases, nine of them without a site, and replayed 553 states.
A build with paced feeds but no rounds passed 19 runs, with 621,159 saved edits. The machine's load was mostly over 100, so no time was judged.

## Planted faults

- **A real loss.** A site saved while it was cut off, and then lost all three disks and its clients. The judge named the three writers, and about 430 edits.
- **An early acknowledgement.** Only one disk at each site was slow, while the record said two. The judge objected 19,900 times.
- **Twelve doctored records,** such as a lost shape, a coordinate 1 mm off and a changed verdict. Each broke the rule that it was meant to.

## What went wrong

**One stall, not explained.** In a trial on `e278fe5f`, at a load of about 600, two of 18 servers still had to "copy the stored past" 100 s after their sites returned. They were saving edits, and the one whose log was read was still auditing. That run was not judged to its end. Three later runs of the case passed.

**Second connections seldom dozed.** A few milliseconds of silence wake one, and the first loads were too uneven. Even with a steady writer at each site, the bytes on a copy's sockets showed a doze just before only one fault on the last build, and five on the one before. So this says little about dozing.

The checker's first script asked for a release without a site after it had wiped a disk at both others. That waits, as [the promises](../docs/promises.md#what-waits-and-for-what) say, so the releases now come first.

## Not covered

A real loss of power, since a kill keeps the page cache. Full or damaged disks, clocks, forks, backups, branches, imports, freezes, notices, other layouts and the editor. Constraints other than rigid ties, two people changing one tie, and a `move` of shapes that others also move. Layouts of over 30,000 shapes, and crowds of copies.
