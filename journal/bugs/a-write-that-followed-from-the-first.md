# A write that followed from the first

**Found by** the model tester `t-pipe`. 0.2.0 has it too.

**How it showed.** Ann moves a tank together with its pipe. Bob, who has seen that, moves the tank. The pipe's history said "x1 overridden by Bob through T.x".

**Cause.** A follower's last write counted as unseen unless an edit had named it. This one never was a source, so Bob's edit named only the tank's.

**Fix.** If the same edit went on to write all the other adjustable terms of an older constraint, the write shares their fate. It is marked only if the next write of one of them had not seen that edit.

**Not taken.** Counting a name for any part of the edit misses a later change of the tank's width, which names nothing, and hides a real override once somebody changes another of the edit's values.

**Tests.** `a_write_that_followed_from_the_first_shares_the_fate_of_what_it_followed`, and `history_names_users_and_marks_the_edits_that_were_overridden` on real processes.

**Cost.** For a follower whose write nobody has named, a history also reads the neighbours' writes since then.
