# Checking mended forks, large edits and deleted releases from outside

The checker wrote none of what is tested here.

## What the fault test could not see

| gap | why it mattered | now |
|---|---|---|
| A server that mends its own layout | An audit replaces a live layout that differs "for whatever cause", and every copy reloads. A bug that made servers diverge would have ended in equal digests. | No client of the test forks, so any mending is `diverged`, and any blame is `wrong_access` |
| Deflated and bulky edits | Imports came only before the faults. | The `bulk` errand |
| Refused floods | Clients made 20 edits a second. | The same errand. It does not record whether a run reached the limit |
| Deleted releases | | The `deletions` errand |

The solver's storage, the loader, patches asked in turn, the feed's intervals, dialling and the allocator lie on the path of every
run. Some of their sizes are tiny in the dev profile, so two runs used a release build. Only a modified client makes an
unwritten attribute, so that stays with the layout's own tests. Bundles for a tab were not tested here.

## What was found

**A release just after a restart failed, after 90 s.** Runs 7301, 7303 and 7305 passed, since the judge tries again, but each
stood still for that long. A server that starts passes old release points again. They filled its queue of two, and the new point was
dropped. My first reproduction, with 25,000 shapes, showed nothing, because the queue drained before there was an arbiter. With the full layout
and four earlier releases, two tries of two had no answer in 30 s. The queue now drops the oldest, and they took 9 and 10 s.
Over three releases at once can still cost one its findings.

**A copy kept the losing edit of a fork, at rest and after a `sync`** (seed 3,000,730,055). Its server mended late, and was retired
before it could order the reload.

| option | verdict |
|---|---|
| Serve no snapshot until the audit is over | An audit needs settlement, so a cut-off site elsewhere could stop copies from saving. |
| Tell copies and relays that their state is in doubt | Closes the hole, but changes three state machines and the wire. Not built. |
| Peers that knew of the audit order the reload (chosen) | Servers only. It costs a needless reload at worst, and nothing in a cluster that has never had a fork. |

A hole remains if no peer has heard of the audit, or those that have restart.

**A server that owed a reload and could not reach the arbiter held its syncs for ever,** though a third site reached both. My fix
above made that more likely, and seeds 3,000,730,817 and 3,000,732,189 then failed. The request now goes through a peer.

**The simulator misread who had won** (seed 3,000,841,565). Both sides had one time, and so the same identities. An honest deletion
of the loser's third shape removed the winner's receipt. Told the true winner, the unchanged seed passed. The receipt is now each
forged edit's first part, which changes every forking seed. The promises had said that such an edit does nothing, and now say when it can.

## Can an honest client fork?

Copies, journals and drafts resend stored bytes, and nothing encodes an edit twice. The HTTP API reuses a writer only once its last
draft is in the layout. What is left is two runs of one user drawing the same 33 bits before either has saved.

No real run mended a layout or blamed anyone. The two runs of plain failover at 3,000 edits a second, with 294 reconnections,
started no audit. Two others had 16 audits, which all passed: one with a 1 MiB disk budget, starting at a patch, and one at every
server just after relays and servers died amid imports. I take that for a resent import, which is too large to have a fingerprint.

Two leftovers stay. A clone's second edit cannot be reported as lost without a new event in every client. Enforcing both of two accepted
constraints that clash is impossible, and dropping one would change a final verdict.

## Evidence

Eleven runs, seeds 7301 to 7311, passed on one machine at a load average of 50 to 90. They had 1,269 faults, and judged 135,489 edits, 169,383
reads and 37,739 verdicts, beside loads of 1,032,000 edits. Servers merged 67 patches. One run imported the full layout amid its faults.
Runs 7309 to 7311 had all the fixes.

## Tests that had been changed

| test | verdict |
|---|---|
| The oracle, after a fork and a rebase | It was skipped. Honest shapes, deletions and removals are now checked |
| Every constraint is enforced, in forking seeds | Narrowed to seeds in which a forged edit defines, removes or deletes |
| Comparisons amid a storm, in forking seeds | Needed, and only from the first fork on. Other seeds fail on any mending, which is stricter |
| The replay skips a constraint on an unwritten attribute | It used to panic. The honest convergence test now requires every constraint to be enforced |
| `Layout::merge` takes a base that is later than the layout | Sound: the check kept writers' times below the layout's, which it now raises |
| The stored samples | The exports and releases' digests are unchanged. The old backup still restores to its old digest |
| A relay keeps 29 copies, not 24 | Exact, for a rule that was changed on purpose |
| A folded label has four numbers | The same assertions |
| The browser's tests of releases, access and undo | As strict. "All your edits are saved" moved to a test of its own |

## On separate machines

One run at `6dc5e83`, seed 90417: nine servers, nine relays, TLS, 400 copies at 3,000 edits a second for 200 s, `loft chaos` and a browser. The faults were power
loss at each site and then everywhere, a clock an hour ahead, a paused arbiter, paused and killed relays, a site cut off, a one-way partition and a wiped disk.

No promise broke. Of 600,000 load edits none was lost, chaos judged 19,874 edits, 25,396 reads and 8,264 verdicts, and the browser's 316 steps were all saved. The
copies, the servers and the browser ended with one digest. The machine with chaos and the browser was outside the partitions. In the last 40 s, with no fault in
force, p99 was 221 to 432 ms. Laptops were in the script and chaos was opening its final copies, but the cause was not established.
