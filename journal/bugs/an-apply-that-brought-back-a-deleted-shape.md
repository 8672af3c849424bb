# An apply that brought back a deleted shape

**Found by** a tester. `loft release apply` brought a shape, the sister deleted it, and a repeat brought it again with no question. Ties did the same.

**The cause.** A layout keeps nothing of what is deleted, so the repeat looked like the first time.

**The fix.** The edit lists a print of each shape and tie that it makes in a post, and a later apply asks before it makes one of those again. That holds for overlapping releases too. Programs of 0.4.0 carry such a post unread.

| option | why not |
|---|---|
| ask the record's graves | They go by identity and not by origin, and the disk budget drops them |
| ask if some of the difference is there already | It misses a difference of one shape, and asks needlessly after `--where` |

**The tests.** `a_repeated_apply_asks_before_it_brings_back_what_the_sister_has_deleted_since`, which had been expected to fail, and the one after it.

**The rest of it.** A tester's `clones-repeated-apply-deletes-what-the-sister-restored` showed the same for deletions and values. The post now has the last state of all that an apply asked for and met, so a release that undoes an earlier one asks nothing.

**Cost.** 19 bytes in every copy for each thing carried, up to 16 MiB. What 0.4.0 carried is not listed.
