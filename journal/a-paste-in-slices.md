# A paste in slices

**Problem.** A copy stood still while it merged a colleague's paste: 16 ms in a benchmark, and 30 to 50 for real. [Small edits waited behind it](small-edits-on-cores-of-their-own.md), its own too.
Receivers now take a paste in slices. **Its author still stands still, and that alone sets the main job's p99,** so the target of 55 ms is not met by this.

## What "depends on" means

The feed is in causal order, but does not say who had seen what. To pass a large edit, a small one needs evidence that its author lacked it.

| evidence | against |
|---|---|
| It names nothing of the large edit | Breaks the causal promise |
| Its time is earlier | True, but nearly never so. The author stands still for 55 ms and the servers take 20, so all that arrives behind a paste is later |
| The same, with the paste stamped ahead | No new message. But the paste, and its author's next edits, would beat colleagues' later ones |
| The batch's dependencies, from the server | A batch depends on all that its server showed, so nothing from the author's site would pass. Relays and stored copies would need a new item |
| An edit that *had* seen it says so | Silence would be evidence, from every maker of edits: the API, sequels, sweeps, older programs |
| **Each edit says when the latest large edit was made that its author had** | Chosen. Six bits above the encoded writer, at level 9. Silence holds everything up, which is safe |

That time only rises along a chain of edits, so whatever depends on a held edit is held by the same rule. A copy says nothing for a second after a snapshot or a patch, since it cannot know.

Rulings say nothing, and steps of a drag do not say which rulings they had. Holding all behind a ruling would have ended passing at the first verdict. But the arbiter judges all the definitions that it has, so verdicts that come before the paste's own were given without it.

## Where the half-state lives

| option | |
|---|---|
| The vector lags with the layout | Reconnecting, the journal's needs, the stored copy and the second connection would each need a rule for what has passed |
| **Only the layout lags** | The copy takes the feed as ever. What waits is decoded and in memory, so finishing cannot fail, and anything unusual just finishes first |
| A curtain | Identities, digests and snapshots see what it hides, and raising it has a tab read its whole scene |
| A small layout aside, grafted on | Every handle in the solver would be renumbered, in the one step that must be short |
| **Concealed slots in the registries** | What names only the paste's own shapes is built and solved in place, and no lookup finds it. The rest commutes with that, and comes in the last step |

## Figures

Three servers on four cores and six copies on eight, beside builds at a load of 60 to 180. In ms, by turns with `65e5582a`. Every run ended on one digest.

| small edits' p99 | before | after |
|---|--:|--:|
| `copies=6,paste,shift`, seed 31 | 69, 68, 70 | **69, 71, 76** |
| the same: an edit on its own copy, p99 | 3.3, 4.3, 4.9 | 1.1, 2.2, 1.8 |
| the same: the longest edit, which is a paste | 139, 137, 143 | 139, 156, 147 |
| `copies=6,paste`, with the large edits played by another `loft load`, so that only receivers are timed; seed 31 | 87, 71 | 60, 62 |
| the same, seed 47 | 86, 80, 75 | 67, 74, 66 |
| there, an edit on its own copy: p99 | 14, 13, 12 | 4.7, 5.7, 5.0 |
| and its longest | 84, 54, 58 | 27, 32, 29 |

In the first four rows, a native client still slept for up to a millisecond between slices.

**Why the first row did not move.** The author's stall is 55 to 65 ms. What arrives there meanwhile, and what it makes meanwhile, are by our count 93 edits over 69 ms for each paste, where the p99 allows 120. A receiver's stall of 25 ms plus the wire is under that.
So slices count only once the author's stall is about a receiver's old one.

By a profile of real receivers, in processor time:

| | ms |
|---|--:|
| decoding a paste, in one step | 2 to 3 |
| its 20 slices | 13 |
| showing it | 1, and once 4 |
| a deletion, in one step after its decoding | 8 to 9 |

We did not find what the longest steps of 30 ms were. The profile has none over 10, so we take them to be waits for a core. Nor did we split the remaining p99 between that and the servers, whose `saved` p99 was 14.

## What we got wrong

- The first remark was an age, which changed with every tick. And lines between sites sent any edit with a mark unpacked, so the peak took 3.3 Mbit/s in place of 1.45. The mark now changes twice for each large edit, and lines pack it.
- One more byte where a line spells out a writer failed the test of a line that cannot keep up: 15.2 s against a limit of 14.2. The usual mark now costs nothing there, and it takes 13.2.
  That test is chaotic. At rates within 1% of its own, the old build took 10.2 to 14.3 s, and ours with the byte 11.1 to 15.2.
- A snapshot counted the concealed shapes' attributes. The seeded test found that at its first seed.
- The simulator took the edits that passed for lacking a fork's side which no feed would have brought. Its vectors had always counted whole batches.

## Not built

- **The author.** `edit` returns the solved result, so a draft would have to be resumable, with every caller waiting for it.
- **Deletions.** Concealing the shapes and sweeping them later would spare perhaps 5 ms of 9. With one a second, a step under about 12 ms is not in the p99.
- **Scattered moves** change shapes that show, so there is nothing to conceal.
- Decoding is one step, and so are a paste's checks and outer ties. They grow with the paste.
- A tab takes 4,096 ops at a time, since each timer waits 4 ms. It was not timed.
