# A busy cut erased the activity

**Found by.** A tester, with `record-short-cut-erases-all-activity`.

**How it showed.** After a partition of 150 s at the peak, the activity from before it was gone, and every cursor got 410.

**Cause.** One cut settles a whole partition. What its edits replaced stayed in memory until it ended, and was dropped at 128 MiB. No earlier step can be taken back without those.

**Fix.** A long cut already goes in steps. After one that brings those rows to 32 MiB, they are bound into volumes of a draft of the record, which takes the record's place when the cut ends. One step's rows have no limit, since its edits are in memory too. Servers must all number the same steps, so the arbiter says which rule a cut has, and uses the new one from level 7.

**Test.** `a_busy_partition_costs_the_activity_no_step`. The same run at level 6 shows the loss, and is kept to hold that level to 0.4.0's numbers.

**Cost.** During such a cut, the disk holds the old record's changes and the draft's: up to twice their room.

**Rejected.** Writing into the record itself: a rebase in mid-cut keeps each server's own record, and those would differ. Many short cuts: each would need a ruling.
