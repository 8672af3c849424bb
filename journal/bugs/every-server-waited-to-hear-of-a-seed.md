# Every server waited to hear of a seed

**Found by** the simulator, in seeds 1610016039 and 1610021929 of 30,000 fresh ones with changing servers.

**How it showed.** A new cluster was partitioned again and again before anything had settled. After the heal, settlement never began, and status advised a rebase, although every edit was on some disk.

**Cause.** An empty trailing copy that has been through a patch may lack a restored layout, so it waits until every peer says that its own is empty too. One that was stuck in the middle of a cut
said nothing of itself, since nobody could take it over. Two such copies waited for each other.

**Wrong guess.** The message made me look for a batch that patches had skipped in every log. The holes of the four logs did not overlap.

**Fix.** An empty trailing copy always says so.

**Test.** `a_trailing_copy_that_is_stuck_in_its_first_cut_still_says_that_it_is_empty` checks only that answer. Both seeds pass with this one change, at the commit where they failed.
