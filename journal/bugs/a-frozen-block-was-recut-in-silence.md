# A frozen block was recut with no problem

A model tester changed a frozen pipe's cuts in four ways, and could release the block each time: a pipe on its last flange, a branch that was untied, a valve that the next block's freeze then held, and two freezes at once.

**Cause.** `recut` asked a list of causes: whether an input was frozen, in any freeze, and whether an end had a new tie. It never looked at what had ceased to cut a pipe.

**Fix.** [A freeze keeps its cuts](../comparing-results.md#freezes), and any difference is the problem.

**Tests.** `crates/exchange/tests/files/recuts.rs`, and the seeds of `a_frozen_pipe_whose_cut_list_differs_is_a_problem`.

**Cost.** Level 9. A freeze cuts each of its pipes once more, and keeps some 35 bytes for each. Frozen pipes with no specification are now cut in each search for problems. A layout with older freezes of pipes gets one edit for each when it is raised, which changes the digest of its copies, and no value.
