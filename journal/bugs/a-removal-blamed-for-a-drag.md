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

## Offline edits that have both moved it

One laptop widened A by 30, and another moved it by 5. B's tie was removed before they arrived, and the second was said to have moved B by 35. One replay gives only the keep's last value.

| option | why not, or why |
|---|---|
| A replay for each change, or a bisection of them | A laptop's 50 drags would replay an hour of everybody's edits 50 times |
| Divide it when somebody asks | An edit that was outranked has no row, so its value is gone. And a step's effect must never change |
| A second replay, only for the keeps that changed | Doubles the cost of a heal |
| **In the one replay, take their writes back at the removal** | Chosen, from level 8. A solve for each gesture upstream of a removal whose keep is not the one that its author carried |

A keep that was divided earlier is taken back likewise, so a chain of removals works. The shares first came after all the edits' own rows, as corrected keeps do. Seed 3 of `offline_gestures_are_named_for_what_they_did_whatever_has_been_untied_meanwhile` showed why they cannot:
a gesture that turns the constraint round has its keep on another attribute, which a later gesture's write outranks, and which may end as it began. Each share now follows its gesture's own rows.

**The bound.** There can be as many shares as removals times gestures, so a cut does a fixed amount of this work, counted alike on every server. That was not timed.
Past that, one edit has the sum, and [says so](#past-the-bound).
Taking that one back asks if a corrected keep went a distance that nothing else of the change did.

**It did change values, at first.** The shares are worked out in the layout whose keeps count, by steps that are then reversed. A shape's first value was taken back to "unwritten", which the layout stores under a priority of its own, so the reverse step did not know it and did nothing.
Later keeps of that replay were then from a 0, and in seed 2725 a removal stopped the server. I first took it for a stale handle, and a guard there made the seed pass while the keeps stayed wrong. The reverse step now goes by the priority that was stored.

## Offline ties, removals and deletions

These were not taken back at first, since that would free and reuse handles in the layout whose keeps decide values. Now a removal that has one upstream is divided on a clone, which is thrown away, so no mistake there can reach a value. Writes alone are still taken back in place.
A clone counts as a quarter of the layout's shapes, so a full ship affords some 60 in a cut. That was not timed. The walk upstream goes by places, and on through the constraints that overdue edits have ended.

`so_they_are_if_they_tie_untie_and_delete` holds each edit to what it did on its laptop. It found two wrong guesses:

| seed | guess | what failed |
|---|---|---|
| 147 | A removed tie needs only the shapes that its own edit deletes | A later edit deleted one that had no ties left, so the tie could not come back |
| 953 | A keep that is as its author carried it has no shares | Two edits had moved it out and back. Such keeps are now divided too, but only within a 64th of the work, since most removals are of that kind |

**Why a bound stays.** The shares are a number for each removal and gesture: 1,000 removals along a chain that 1,000 offline drags have moved have a million, which differ. They cannot wait for a question, since an outranked write is gone by then. So the choice is between a bound and settlement that stalls for everybody, and no value depends on them.

## Past the bound

One change was named for the sum, with no sign of that.

| option | why not, or why |
|---|---|
| One walk or one clone for all removals of a group | The layout moves on between removals, and the answer alone has removals times gestures numbers |
| **A budget that grows by a solve for each overdue op** | Chosen. Remembering edits no longer comes out of it, and has its own cap of 2^20 notes. 50,000 gestures behind one removal are now divided. It does little for clones of a full ship |
| Mark every keep that the budget did not reach | A laptop that deletes or re-ties a block in one gesture would be said to have had company |
| **Find the first two changes upstream of each keep that is not divided** | Chosen. It is one more spread over the overdue edits' reach, in which an attribute is taken at most twice. One change is exact at any size. With two, the row is joint |

The second choice also covers keeps that were divided, but whose shares did not lead back to the trailing copy's keep. Those fell to one edit silently too. Deletions now count as touches, from level 8.
A change that only touched something upstream counts as company, though it may have added nothing. None of this was timed, and the manual's figures for rows and full ships follow from the constants.

**Wrong guess.** The mark was first a last field of the row, stored only if true. But rows are also read in sequence, in checkpoints, where a missing field takes its neighbour's byte. It is now a third value of the byte that says a row only thaws, so level 7 stores what it did.
