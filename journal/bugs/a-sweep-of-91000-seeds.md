# A sweep of 91,000 seeds

They were fresh, of 19 kinds, and ran on 201ec9fc. 59 failed. Two causes are fixed: [a name that was judged too soon](a-name-that-was-judged-too-soon.md), and [a panic](a-refusal-that-dropped-nothing.md).
These stayed. They replay at `5b66cad1`, where the first seed of each row with a * was a test that was expected to fail.

| what shows | seeds | what is known |
|---|---|---|
| Lost work is in no inbox * | 2300130133, 2000133552, 1300131313 and ten more | The first and third, and three more: [lines](../a-write-ends-with-its-persons-next.md#lines), now the last two tests of `record/tests/returns.rs`. The second, and three more: the checker knew an edit by its priority, and so took one twin's idle name for the other's |
| A notice of work that is not lost * | 300133311, 300134483, 2300131568 and six more | Lines again. In the first and third, the checker held cuts of level 6 to the rule of level 7. 2300131773 has an edit that moved, and was not traced further |
| A copy syncs without a notice | 3300131444 | A false alarm. The write showed until after the sync. The checker took it for its own cause, since no colleague had won |
| Two servers' records differ * | 3000130887 | Fixed: [twins' writes had one priority](what-twins-left-in-their-first-place.md) |
| A verdict is reported twice *, or is not what the checker expects | 2000135664, 2000137645, 2300132532, 2300130953 | Fixed: [a definition on record twice](a-definition-on-record-twice.md), and a mending of doubles |
| Something frozen changes with no breach * | 3300131518 | Fixed: [two freezes of a deleted shape](two-freezes-of-a-deleted-shape.md). Should two accepted freezes still disagree, that is now a breach |
| Forked edits are out of their places | 3000133411 | [The known case](two-seeds-that-stay-open.md): no past was kept, and cuts went in steps of three edits |
| A server serves without saved edits * | 405130800, 200133302, 405133689 | Fixed: [it woke beside an old disk](whoever-may-have-forgotten.md) |
| The same, at a new server | 1720131105 | [A false alarm](whoever-may-have-forgotten.md) |
| A copy never saves * | 300133254 | No server had lived long enough to note a level, so the cluster was at level 6, which has no deposits. The copy had seen the edits of two sites that were cut off from each other. With 7 as the lowest level, the same seed passes |
| A site has not joined after a minute | 3000130688, 3000132000 | Fixed: [two ways to join slowly](two-ways-to-join-slowly.md) |
| Edits are overdue in a calm run | 132213 | A false alarm. A window of 796 bytes had choked the links, and 117 of 621 edits took over 0.2 s to be saved, some 1.8 s. With such a window, the check now excuses an edit whose batch came after the grace period, and no other |

## Inboxes afterwards

We meant to run 100,000 fresh seeds, and ran about 8,000 on a crowded machine: 3,500 of every family, and the rest mostly with forks or freezes. Two failed `Inbox`, and none `Verdicts`. In both the checker was wrong.

- It took the order of two twins' edits of one microsecond for promised, and so judged a name otherwise.
- A freeze had kept a definition out, and somebody later defined the same equation. The inbox leaves that out, as it does a value that shows again.

The checker no longer excuses every name of an edit that moved, but only one that was accepted in one of its places. It has two allowances for level 7's cuts in place of two for level 6's, and one for [equal writes](equal-writes-gave-a-false-notice.md#a-second-fix).
