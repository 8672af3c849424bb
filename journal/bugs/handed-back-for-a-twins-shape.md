# An edit that was handed back for naming a twin's shape

**Found by** the simulator, in seed 2300003805.

**How it showed.** A new run on a cloned folder handed back an edit of its own, which any server would have saved.

**Cause.** An edit that names what a handed-back one makes is handed back too. That went by the maker's writer and time, and the twin had made the named shape in the same microsecond.

**Fix.** It goes by the span of the maker's ops. So does the simulator's check that a handing back had a cause.

**Test.** `an_edit_of_a_twins_shape_is_not_handed_back_with_an_own_one_of_the_same_time` was told `unconfirmed #2`. **Cost:** none.
