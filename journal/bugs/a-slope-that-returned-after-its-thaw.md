# A slope that returned after its thaw

**Found by** a tester, with `feed-a-slope-returns-after-its-thaw`: 3 of 3 runs, each with 12 delays and sites 150 ms apart.

**How it showed.** A frozen slope from 0.4.0 was thawed, and removed within a second. The removal was saved, the slope came back, and nobody was told.

**Cause.** The arbiter restates a slope by a removal and a definition. A concurrent removal ends only the old constraint.

**Open.** No fix was tried, for lack of time, and no test shows it yet. Waiting after the thaw would only move the window. The new definition has to fall if another edit has removed the old one, whichever arrives first.
