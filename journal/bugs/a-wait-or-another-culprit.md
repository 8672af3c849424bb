# A wait, or another culprit

**The problem.** At a heal, thousands of definitions such as `B.x = A.right` were each tried again at every ruling, so copies and servers stalled for seconds, growing with the square of their number.
[The fix was known](../loops-through-accepted-links.md), and had been left out because 6 of 278,300 rejections then named other constraints.

**The choice.** It is taken: a waiting constraint counts as a link if nothing could compute the terms that it only reads. The same definitions are accepted and rejected, for the same reasons. Where a width comes to be computed later, a rejection may name another of its true loops.
One arbiter makes each verdict, and every copy gets it as data, so no two copies can differ by it. A stall of every copy costs more than that.

Whether a constraint is a link can now change while it waits, so it is taken out of both indexes when it leaves.

**Still quadratic.** Waiting constraints that read a computed width, and those that wait on locks.
