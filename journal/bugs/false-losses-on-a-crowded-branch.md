# False losses on a crowded branch

**Found by** a tester. With over 16 writers on a branch, late steps from three laptops made a knowing change count as a loss.

**The cause.** A step lists 16 writers and a sum of all that its author had. Which old steps it lacked was found by a search for at most two writers.

**The fix.** Whoever had a step had all that its author had. So a step also lists the old steps that the author of its newest had lacked, and the rest is inherited. That is exact for any number, and the list is nearly always empty. The sum checks it,
and the search remains for steps of 0.4.0.

**The test.** `late_steps_of_many_laptops_make_no_other_old_step_count_as_unseen`, which had been expected to fail with three. It now also has 30, later steps, and a true loss.

**Cost.** A view keeps, for each step, the places of those that it lacked.
