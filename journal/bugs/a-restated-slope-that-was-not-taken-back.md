# A restated slope that was not taken back

**Found by** a tester, with `feed-a-restated-slope-is-not-taken-back`: 3 of 3 runs.

**How it showed.** After the upgrade, taking back the change that gave a pipe its slope kept the slope and moved the other end. A restore from an older release saved an edit every time. A comparison listed each slope as changed, and an open branch was asked about a height that nobody had set.

**Cause.** The upgrade replaces each slope by one with an `adjust`. Differences and comparisons take constraints whose `adjust` differs for different ones.

**Open.** No test shows it yet.
