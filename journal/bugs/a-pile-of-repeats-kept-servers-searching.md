# A pile of repeats kept every server searching

**Found by** a model tester.

**How it showed.** After 600 repeats of a pipe with a valve at a pitch of 0.3 mm, a release kept nine servers busy long after the copies were deleted. Every later release failed, and status called all nine well.

**Cause.** Three things. A fitting weighed each pipe under it against each other, the answer was too long to be remembered, and each neighbour asked again: the fourth power of the pile.
Nothing ended a search when its request had gone. And nothing watched how long a worker had been on one job.

**Fix.**
- A fitting with over 32 untied pipes through its middle, or over 256 touching it, is one `overlap`, and no pipe under it can be cut. The search stops counting there. Pipes on other decks or at other heights do not count.
- Long answers are remembered, within a total.
- A clone that is searched for a request is on a leash, which is cut when the request's future is dropped. A search ends with the shape in hand. A point is given up once no release can be waiting for it.
- A worker that has been on one job for a minute, or a search that outlasts its request by that, is named in the status and raises `LoftWorkerStuck`.

**Rejected.** Ending a point's search when a newer point comes: releases that come faster than a search would then starve each other.
Cutting the request's own leash: a download goes on after its route has returned, and would be wrong in silence.

**Tests.** `a_pile_of_pipes_with_valves_costs_the_same_…` and `a_search_ends_with_the_shape_in_hand_…` count the shapes that an index gives. `chores.rs` tests the ending and the naming.

**Cost.** Such a pile has fewer problems than 0.6.0 lists. So while both versions run, a release of a layout that has one can fail for different digests.
