# A ruling that only the retired held

**Found by** a review of [rejoining without retired voters](a-voter-that-was-retired-first.md), which caused it. No release had it.

**How it showed.** In a cluster of two sites, a change was cancelled while its two new servers were out of reach. They came back just in time to commit their own retirement, with one old voter at each site.
Those two told the rest of the roster, and then lost their disks. The voters elected an arbiter, which gave that ruling's number to another.

**Cause.** Taking the retired for empty disks made four lost disks of six, which is a majority. Knowing a roster does not mean holding the ruling that made it.

**Fix.** Two rules. An arbiter proposes nothing after a ruling that retires a voter until it ignores that voter, so every later ruling is on a majority without the retired. And a server rejoins without them only once all other voters
hold the retirement itself. Whoever is elected then takes office only if its log has that ruling, and so all before it.

**Not taken.** Counting only disks that are known to be lost misses a rollback that leaves no trace. Undoing the earlier fix brings back a wait for ever after a mere power cut.

**Still open.** If the retirement is on no other server's disk, or in no other voter's consensus log, verdicts wait for ever. That takes two lost disks, or a power cut within one `fsync` of it.
The cure would be to let the retired answer until the hand-over.

**Tests.** `no_other_ruling_takes_the_number_of_one_that_only_retired_voters_and_two_lost_disks_held` and `no_ruling_follows_a_voters_retirement_until_the_arbiter_has_stopped_counting_it`. `verdicts_resume_after_such_a_loss` is expected to fail.

**Cost.** One round of consensus without a ruling, at such a cancellation.
