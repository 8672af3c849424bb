# A release refused in a pause

**Found by** a tester, with `load-release-refused-by-passing-problems`.

**How it showed.** Under load, one release in eight was refused for a problem that lasted a moment. It did not show again in 24 tries, 16 of them with 0.4.0. They took from 5 to 63 s.

**Cause.** Reading shows two. Half a second without an edit was taken for a layout that nobody edits, so a pause or a stall cut the promised 10 s short. And the wait ends after 60 s or 16 points, if every one has some problem.

**Fix.** Only for the first: a layout counts as idle only if nobody has edited since the wait began. The second is open. A release must not hold a problem that its maker has not accepted, so it needs a moment without one.

**Test.** `a_pause_in_a_drag_does_not_cut_the_wait_short`. `problems_that_each_last_a_moment_never_refuse_a_release` is expected to fail.

**Cost.** After one edit, a lasting problem takes 10 s to be named.
