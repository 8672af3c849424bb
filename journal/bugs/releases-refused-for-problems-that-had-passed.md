# Releases were refused for problems that had passed

**Found by** model testers, beside the generated script and on a slowed server.

**How it showed.** Four of eight releases were refused for problems that drags had made and ended. A release that took 66 s to compute was refused for a problem that had stood for 2 s.

**Cause.** The leader searched the live layout until it was sound, and then made a point, which is another state. Every server searched the whole layout there, and only then did the leader learn of a problem.
So a minute had room for few points. The minute also began before the first point.

**Fix.** The leader searches the point's own state as soon as it comes to it, and only the release's part. If that has a problem, it makes the next point without waiting for anybody.
At level 9 the point says that servers need not count problems, so all decide alike, whenever each hears of the level. Times count from the first problem that is found. A problem has stood only if every look has it in the same words, and at least four. Once none has, a look stops at its first problem,
and a layout is idle only once its last edit is 4 s old.

Beside the script, one sample in 30 of a ship had no problem, and some stood for 13 s before they passed. With whole looks, and 10 s for any problem, 5 of 16 releases were still refused on a crowded machine.

**Rejected.** Having each server pick the first sound cut: all nine would search every cut. Going back to a sound cut by the record: that has no posts, so the digests would differ.

**Tests.** `two_looks_that_are_far_apart_…` in `vigil.rs`, and `a_release_at_level_9_…` among the server's scenarios.

**Cost.** A refused release of a part now makes a point too, and each point that a server examines leaves a file for an hour. A refusal within 4 s of the last edit waits for the rest of those.

**Still open.** If no settled state in 60 s is sound, the release is refused. The same run then refused one of eight, after 66 s.
