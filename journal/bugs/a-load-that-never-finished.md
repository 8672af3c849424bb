# A load that never finished

**Found by** a model that ran `parts_fed_by_pipes_…` on a busy machine. It hung in 1 of 130 runs, with every part at "syncing".

**Cause.** The parts of a run meet through one text shape each. A part whose site had yet to get the shape of an earlier run made another with the same id. At the end it
deleted one, the other took over the id, and the rest waited for that. The hang left no layout to look at, so this was found by reading, and a cut link then gave the same hang every time.

**Fix.** A part deletes for as long as a shape has its id. It costs nothing.

**Test.** `parts_finish_though_one_had_not_heard_of_a_shape_that_an_earlier_run_left`.
