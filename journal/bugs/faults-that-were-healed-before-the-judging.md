# Faults that were healed before the judging

**Found by** models that read the tests against the promises, after model testers had found stalls that `loft chaos` passed.

**Cause.** Every fault ended within seconds, so a stall that lasts as long as its fault could not fail a run. And the judge had gathered excuses, each added after a failure.

**Fix.** Fifteen lasting faults cover each row of "What waits, and for what". Each stays until the work that should go on under it is done, so the only limit is the test's patience.

| excuse | now |
|---|---|
| No server owed an edit that was saved `elsewhere` or over HTTP | Each returned server that lacks it rules its site out, and the last site must have it. Under lasting faults, a copy must save at its own site |
| Nor one that a copied folder had taken away | Gone. A site shows only what it holds, so its acknowledgement counts |
| Any `sync` could time out | Only one with a limit, and not early. Under lasting faults it must end |
| An errand could be put off through all the faults | It must succeed under each lasting fault that it need not wait for |
| A client that gave up opening was started again | It fails the run |
| A thinned history could lack anything | Only edits from before its stated date. With the default budget, the tests allow no thinning |
| `unconfirmed` and losses were not judged | Each must have a cause. That every loss is told is left to other tests |
| One `belated` notice excused its author's whole run | It excuses as many edits as it counts, in a row, made before it and after the last `sync`, and only as the earlier edit of a pair. The notice has a count and no ids, so the judge cannot be more exact |

**Disks.** Slow and hung disks come from the file that cuts links. Attaching `strace` was considered: it stops a server at every system call, so on a busy machine it is a second fault, and it needs
rights that users of `loft chaos` may lack. The price is that the history's and the releases' files are not delayed.

**What it found.** [Releases stalled](a-release-through-the-third-site.md) when two sites met only through the third, and `loft status` gave [advice that could not be followed](six-servers-that-cannot-rule.md). It did not find [the hung neighbour](a-hung-neighbour.md), which takes 8 MiB of lag beforehand.

**Tests.** Three in `crates/loft/tests/chaos.rs`, and a doctored history for each new rule.
