# A winner past the end of the list

**Found by** the model tester `t-full`. **Still open:** the leads below were weighed, and none was built.

**How it shows.** A site heals by a patch, after two people have each moved the same 9,000 shapes. The winner hears of 8,192 of them, and the winner of an earlier clash hears nothing. The losers are told.

**Cause.** A patch has only the winning write, so the winner learns of the other from the list of lost work. That drops its oldest entries past 1 MiB.

**Leads.** A patch can carry only the entries that its maker still has, so the list would need no bound, and it is in every snapshot. Dropping the largest winner's entries first
would let many old, small ones push out a new clash. Saying up to when some have been dropped would tell nobody what they replaced.

**Test.** `a_winner_hears_of_all_that_it_replaced_inside_a_patch` is expected to fail.
