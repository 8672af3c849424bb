# A thread that was resolved twice came back

**Found by** a tester.

**How it showed.** Two people each replied and resolved, on both sides of a cut. The thread was then open. Dismissed mentions came back likewise.

**Cause.** Only the newest mark was read, and it lacked the other side's reply.

**Fix.** All marks since the last reopening count together.

**Test.** `a_thread_that_is_resolved_on_both_sides_of_a_cut_stays_so`, and its neighbour.

**Cost.** None.
