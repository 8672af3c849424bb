# Discard, Thaw and a comment reached a namesake

**Who found it.** A tester, with `page-discard-throws-away-a-namesake` and `page-comment-lands-on-a-namesake`. Thaw was found by reading the other questions that the page asks.

**How it showed.** While “Discard aft?” was up, a colleague published aft and began another. The answer threw away the new one. An approval that was being typed went to the new one too, and a comment on a deleted shape to the next with its id.

**The cause.** The page held a name, which was looked up when the request ended.

**The fix.** A request names its subject by identity from when it is begun: a branch by its name with its mark, a shape by its origin, and a freeze by its identity. Drafts and the card's threads go by the same. If the subject has gone, the request is refused with the reason, and a comment's text stays.

**The test.** The five “…namesake” scenarios of Discard, comments and Thaw, in `typing-meanwhile.test.ts` and `freezes.test.ts`. Before the fix the new branch was gone, and the others were not refused.

**Not chosen.** Refusing posts once the tab has left its branch. That misses shapes and freezes, and refuses comments that are right.

**The cost.** None that was measured.
