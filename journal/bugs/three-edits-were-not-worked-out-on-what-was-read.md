# Three edits were not worked out on what their user had read

**Found by** model testers. While a site was away, `repeat` put a copy 1,000 mm off, and a take-back left out a shape which then jumped at the heal. On a branch, an edit that was held in part was answered as if all of it were done.

**Cause.** Each had a path of its own. The client lent the foreseen keeps to each kind of request separately, and `repeat` was left out. A take-back found its change in a forecast of settlement, and then planned on the live layout, which lacks that forecast's corrections. A branch answered with the outcome of the edit that posts its step.

**Fix.** The client has one place where any request makes an edit. A take-back plans with the corrections of the forecast that it read. A tab has none of those yet, so the values that it must find before it makes a plan's edit are still the live ones. A branch's view gives what its rehearsal found to be held.

**Tests.** `a_clients_repeat_after_a_sync_without_a_site_copies_what_it_showed`, `a_take_back_during_a_cut_moves_all_that_the_activity_lists`, `an_edit_on_a_branch_says_what_is_held`.

**Cost.** A take-back makes a second clone if a correction is due. An edit on a branch that implies more is rehearsed once, and no longer twice.
