# A copy that stayed away

**Found by** a model tester, as a lead.

**How it showed.** A copy failed over to another site, which was then cut off. Its own site recovered, and the copy had no verdict for 63 s.

**What we found.** On real processes, a copy that made no edit during the cut went home, and had its next verdict at once. One that saved an edit at the
cut-off site stayed there, and went on saving.

**Why it stays.** Its own site lacks an edit that the copy has seen and has called saved. To go home, it would have to take that edit back from its user, or
save edits that rest on one which no server there has. So it waits as every copy of a cut-off site does, and the manual now says so.

A copy that has gone home in vain six times also waits 64 s before the next try. That ends by itself.
