# A bound on a missing height was refused

**Found by** a model tester. `P.z1 >= 500` was refused on a pipe with no heights, though an equation may name them.

**Cause.** A bound looked for the attribute that it pushes before anything had added that.

**Fix.** It gives the pipe the height 0 first.

**Test.** `a_bound_lifts_a_pipe_that_has_no_heights`.
