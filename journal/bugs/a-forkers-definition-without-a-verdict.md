# A forker's definition without a verdict

**Found by** the simulator, at seed 2771005503 of release 0.3.0.

**How it showed.** At rest, a modified client's lock `c45` was in the layout, and no copy had had a verdict on it.

**The first guess was wrong.** It was that the arbiter lacked the edit when it ruled. The first ruling did judge it, and accepted it. No copy reported that, since none had that side then.

**Cause.** I printed where the judge and the trailing copy put each of the forker's edits.

1. Two earlier edits had one identity, and one of them defined a lock `c35` on the same attribute. A colleague removed `c35`.
2. Each layout left the identity with whichever edit it was given first, and set the other aside. The judge had them by ruling, and the trailing copy by stream.
3. So at the judge the removal hit `c35`, and `c45` fitted. In the trailing copy `c35` had moved, the removal missed it, and `c45` was accepted and did not fit.
4. A review looks for such misfits once for each doubt. By the order of events, it had looked in the judge's understudy. When the judge went over to the mended layout, the doubt was the same, so it did not look again.

**Fix.** [Neither edit keeps the identity](../an-identity-for-neither.md), so the order no longer matters. The review, which a rebase still needs, is made again whenever the judge changes its layout.

**Tests.** The seed stopped failing with the next unrelated change, as seeds do. The case is now scripted: `the_judge_and_settlement_agree_on_a_constraint_whose_identity_is_claimed_twice_whatever_came_first`,
and `a_lock_whose_removal_lands_on_neither_side_is_judged_again_against_the_next`. The fourth step has no test of its own.
