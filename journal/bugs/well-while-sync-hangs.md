# Well while `sync` hangs

**Found by.** The model testers `operator` and `upkeep`, on real processes.

**How it showed.** With one site unheard, `sync`, exports and releases hung while `loft status` said that 9 of 9 nodes were well,
and no alert could fire.

**Cause.** The verdict ignored whom each server reaches and whether settlement moves, and passed over servers that gave no digest.
The alert took the least lag, which is 0 at a quiet site that is cut off.

**Fix.** A server is unwell if it cannot reach one that answers, if settlement waits, if it is past its budget, or if its digest
or live layout could not be compared. The alert takes the greatest lag, or a lasting wait. Another pages for nodes that have been
gone for so long that their site's label has expired.

**Test.** `a_server_that_is_up_and_cannot_be_heard_is_named`, and `alerts-test.yml`.

**Cost.** An unwell answer from nodes that all serve takes 3 s longer, since a moment's delay on a busy machine should not count.

**What the first fix missed.** The model tester `heal` showed that a stuck server always counts as not caught up, which hid what settlement
waits for, and that each further look waited for digests again. The tester `gate` found
two more that hid it. A node now lists all its problems (`no_problem_of_a_server_hides_another`), and further looks take no digests until all else is well.
