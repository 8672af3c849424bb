# A winner who reopened twice

**Found** while mending [work that had yet to arrive](work-that-had-yet-to-arrive.md).

**How it showed.** Ann's edit moves Bob's value by way of a constraint. She reopens at a site that has his edit and not hers, edits there, and reopens after the heal. Only Bob is told.

**Cause.** A keepsake had one table of what had been seen, that of the last copy to edit. That copy had seen Bob's write, though the edit that moved it had not.

**Fix.** While an earlier copy's writes are awaited, keepsakes hand on its table too, for up to four copies, and first for those that made an awaited write. It counts only for a value whose source was written by then, so a follower that she has since moved in plain sight is no loss.

**Test.** `a_winner_who_edits_at_a_site_that_lacks_her_work_and_reopens_hears_what_it_moved`, which was expected to fail.

**Cost.** Such a keepsake is larger by some 35 bytes for each active writer, and opening takes one more pass over the attributes for each table.
