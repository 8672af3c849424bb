# An end that was mended by drawing

**Found by** the model tester `t-tab`.

**How it showed.** A branch was taken off its pipe, and a new run was drawn from its open end to a tank. It was still listed as "no longer reaches" whenever the old pipe changed.
And after a run's first two pipes were deleted and the rest was joined elsewhere, that rest was still kept out of the old tank.

**Cause.** A joint has two ends, and only the end that was dragged lost its old checks. Those that keep a run out of a shape were found by the end's mount, which after a deletion names the deleted pipe.

**Fix.** A new joint also mends the other end, if that has a mount and is loose. A "stays out of" check goes if no other end of the connected piping is on its shape, or was put on it.

**Tests.** `an_open_end_that_a_run_is_drawn_from_…` and `the_rest_of_a_run_that_is_joined_elsewhere_…`, in `joints.rs`. **Cost.** A walk over at most 256 pipes. Larger piping keeps those checks.
