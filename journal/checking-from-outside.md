# Checking the promises from outside

## Problem

The usual end-to-end check is that all digests agree. That passes when every copy has lost the same edit, and says nothing
about the states in between. We wanted a judge that knows the right answer without sharing any code with the system, and
that sees only what `loft client` prints. It and `loft check` were written by a model that did not read the solver or the layout.

## Options

| option | verdict |
|---|---|
| Compare digests, and look for each acknowledged edit at the end | Misses reordering, stale reads and anything that heals before the end. |
| Replay the history in a second implementation | Needs each edit's priority, which a client does not print. The simulator does this from inside. |
| A general consistency checker over reads and writes | It has to search for an order, and knows nothing of constraints or verdicts. Not built. |
| Make every read describe itself | Built. |

Each edit sets its client's counter and creates a shape of its own. The counters in one `get` are then a version vector,
and the judge needs one pass and no search. Priority is hidden, but where it matters both rivals also write one witness
attribute, and its final value shows who was later.

## Results

26 runs of 80 to 150 s, on clusters of 3x3, 3x1, 2x3, 2x4, 4x2 and 1x5 (sites by servers), on a machine with a load average of 40 to 120:
467,367 edits, 620,842 reads, 7,394 syncs, 2,258 clashes, 965 removals held to their exact order, 4,147 exports and 3,822 faults.
19 passed. **None showed a lost, reordered or revived edit, a difference between copies or a wrong verdict.** The other seven:

- Six runs with a 1 MB disk budget reported `unsettled`. We had assumed that an edit saved within 100 ms cannot be overdue. In
  all six the servers had logged a rebase: the disk budget had won over settlement, as designed. We matched the times in
  one of them. The judge was wrong, and a client cannot see a rebase, so the strict rule stays the default and
  `--any-overdue` lifts it. Three later runs with it passed. The test in `scripts/test` does not use it.
- One client died while paused. The shell that had started the test in the background ended at that moment. A paused
  `sleep` treated the same way dies of SIGHUP, so we put it down to that.

Seven later runs of 120 s, after the feed was packed and paced, all passed (three with the small budget and `--any-overdue`).
Two more runs, with `--cluster`, restarted single servers or whole sites with clocks from 10 s to 400 days wrong, either way,
and passed (with `--any-overdue`). One restored every server from a backup in mid-run, and the judge reported `lost` although
the new copies agreed.

`loft check` takes 6.4 s and 576 MB for an export of 250,000 shapes and 700,000 constraints, on the same busy machine.

## The repeat, after the last fixes

Another model, which had written none of Loft, ran 11 new seeds once each on a release build of `e83b6e3`, 80 ms between sites,
with a load average of up to 176. **All passed:** 148,919 judged edits, 674,000 more from `--load`, 197,339 reads,
2,575 syncs, 1,086 clashes and 1,599 faults.

| seeds | clusters | shapes | background load | faults for |
|---|---|---|---|---|
| 9101 to 9106 | 3x3 (three), 2x3, 3x5, 3x1 | 20,000 | 400 edits/s for 150 s | 150 s |
| 9107 | 3x3 | 250,000 | 1,000 edits/s for 90 s | 90 s or more |
| 9111 to 9114 | 3x3 (two), 2x3, 3x5 | 20,000 | 400 edits/s for 140 s | 110 s |

- In six of the first seven, the load's own report had 2 to 4 digests. Each had ended while the test's clients were still
  editing. The last four runs were made to check that explanation: the load outlasts the clients, and each has one digest.
- The judge ignored the load's `lost`, `gaps` and `mismatches`. They were 0 in all 11, and are now judged.
- Reading the solver's tapes and remembered ranks found no stale value. The solver's and layout's tests pass 3,000 seeds in
  release and in debug, where tapes form far more often. Each of four invalidations of a tape, when deleted, fails them.
- The simulator's bound on "feed bytes" is tighter than the count of items that it replaced, but it read the feed's own
  running total. It now measures the contents; 3,000 new seeds pass.
- The rule for a returned server is looser than at first, only for edits that a clone may have saved at another site.
  Those are still held to `lost` and to `sync`.

The solver changed twice more meanwhile, so at `db28f02` we ran the 3,000 seeds again in both builds, and chaos seeds 9121 to 9124
(3x3 twice, 2x3, 3x5; 80 s): 36,029 judged edits, 176,000 from the load and 393 faults. All passed, each with one digest.

## What the first version of the test missed

- Syncs had timeouts under 1 s, and with a partition in force half the time most ran out (389 of 537 in one run). Few reads were
  checked for staleness. Now one client at each site does nothing but sync and read.
- Damage often fell on files that the server had already set aside, and so tested nothing.
- It held a site to every edit acknowledged there. A cloned folder can have delivered that edit at another site. This never
  fired; the simulator's checker had the same mistake. Our first fix excused too much, which a review caught.
- `loft check` took `A.s = B.s` for numbers when both were further attributes that held text.

## Findings

All came from odd inputs and from going past the covered faults, none from the random runs. 40 seeds of random edits,
held against our own rules for cycles, conflicts, locks, blame and round trips, found nothing either.

| | finding | state |
|---|---|---|
| 1 | An import counted the constraints that failed at the file's values, not those that moved a follower in file order. | fixed; tested |
| 2 | A copy that has seen an edit which the cluster has since lost (every folder restored from a backup) can never save again, and says nothing. | it now prints `stranded`; not checked again |
| 3 | A node started just after `kill -9` exited, because the old process was still in `fsync` and held the port. | it now waits 8 s; not checked again |
| 4 | When concurrent edits gave one further attribute a number and a text, the export showed a constraint that did not hold, and could not be imported. | fixed; tested |
| 5 | An export with an error value in a further text attribute could not be imported. | fixed; tested |
| 6 | A value computed through an out-of-range one becomes `null` on import. | documented |
| 7 | After a power cut that leaves one server of each site dead, verdicts never resume, though six intact disks are up. | by design: a rolled-back disk looks intact |
| 8 | With only the link between two sites cut, edits and verdicts go round through the third, but `sync` waits. | documented |

## At full load, with power loss

Three times `loft chaos --cluster` watched nine servers on separate machines, beside 400 full copies making 3,000 edits a second. One server
at each site lost power, one at each site came back with an empty disk, and all nine lost power at once. It found every promise kept, at
`89d365c` and twice at `2e59057`.

In the second run the 400 copies reported three digests. The load ended before the checker's clients had stopped editing, which had done the same
on one machine. The third run repeated the faults and the checker's seed, with a longer script on a new seed so that the load ended last, and had one digest.

## Not tested from outside

A rollback that leaves no trace on the disk, clock faults, and cuts between a client and its server.
