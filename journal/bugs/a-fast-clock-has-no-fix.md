# A fast clock offline has no fix

**Found by** a tester, with `a-fast-clock-beats-later-edits.py`. It stays open. This completes [an earlier argument](../no-edit-from-the-future.md#what-no-rule-can-fix).

**Claim.** No program that takes and keeps offline edits lets the later of two concurrent writes win whatever a laptop's clocks do. That holds even if it may change an edit's time afterwards.

The laptop leaves at 0 s with a right clock, and returns at 60 s, when its clock shows 100. It writes when its clock shows 50. A colleague with a right clock writes the same value at 30 s.

| run | the laptop's clocks | it writes at | the later write is |
|---|---|--:|---|
| 1 | run five times too fast for the first 10 s | 10 s | the colleague's |
| 2 | do so for the last 10 s | 50 s | the laptop's |

Every party has the same inputs at the same readings of its own clocks in both runs, before the return and after. So the same write wins in both, and in one it is the earlier.

**Where it stops.** The script's clock is fast all along, and a program could get that one run right: it could scale its offline times by what it learns on return, or hand back every edit once it finds that its clock has gained.
Either makes run 2 wrong, which is right today. Scaling also gives an edit a second identity when it may have been saved under the first, which is [how edits took effect twice](../never-reissuing.md).

**A site whose time is behind** hands back edits that a right clock made. To that site, while it is cut off, the run is the same as one in which its clocks are right and the copy's is ahead. It must not save them there, or a client could push the time.
It could hold them until it hears other sites, but a user whose clock really is ahead would then save nothing until the heal. Handing back loses nothing.

**Not shown.** That one slow clock of five sets a site back after a power cut is a choice between two runs in which a minority is wrong. No rule is right in both, so "a minority of wrong clocks changes nothing" holds only as the manual's limit narrows it.
