# A removal was blamed for a drag, and one laptop for another

Both were known from [building the activity](../activity.md). The tests are in `crates/activity/tests/blame`. Both fixes begin at level 7, since every server must write the same rows.

## A tie that comes or goes during a drag

Ann dragged A to 100 and on to 200. In between, Ben removed B's tie to A. The activity had her move B by 200, and him move it back by 100. A deletion and a new tie were misread likewise.

**Cause.** One row stood for all of a drag's frames in a cut, at the place of the first.

**Fix.** A frame gives a row of its own if it can reach a shape that has been tied or untied since the frame before. The search stops at a bound, and then gives the row, which is always right.

The full ship, 30 s at 3,000 edits a second, three runs side by side at a load of about 150:

| bound, in attributes | steps | processor time to settle |
|---|--:|--:|
| no fix | 25,466 | 4.6 to 4.9 s |
| 0: a row after any tie | 63,883 | 5.0 to 5.3 s |
| 64 | 36,421 | 5.0 to 6.3 s |
| **256** | 29,074 | 6.1 to 7.1 s |

We took the fewest steps, since they decide how far back the activity reaches, and what each question costs.
Settlement's basins were not used for the search: they may hold too much, and differently on each server.

## Offline edits that arrive together

One laptop widened A, and another then labelled it. B's tie to A's right side was removed before they arrived. The label was said to have moved B by 30.

**Cause.** A corrected keep that ranked at no overdue edit went to the last one before its removal, whatever that was.

**Fix.** It goes to one that wrote, tied or untied something upstream of it. That costs two walks of the overdue edits' reach in a cut whose replay changes a keep, which was not timed.

**Still open.** If two overdue edits both moved it, one is named for the sum: `two_that_are_both_behind_it_share_the_move`. One replay gives only the keep's last value.
Dividing that takes a replay for each change, or a solve for each of a heal's millions of edits. Neither was built.
Taking the named edit back moved the shape by the sum, unasked. It now asks if a corrected keep went a distance that nothing else of the change did.
