# An undo is an ordinary edit

**The problem.** At level 7 [an undo gave way](bugs/an-undo-gives-way-in-settlement.md) to the edits that it had not seen. Settlement ranked each of its values where that had been chosen, and released keeps for whatever then won.
That moved one person's shapes, with nobody else there. Undo showed the right state, and a second later the shapes jumped, by 5.7 m in one case. A part number `0042` ended as `0042x`. Nine of twenty short sequences in a browser ended wrong, and 0.4.0 got all those that were scripted right.

**Why no test saw it.** The tests of one person's undo had no settlement. Those with settlement only set, dragged, tied and undid: they had no mirror, deletion or replacement.

**The cause.** The rule read the writes that "nobody has given up", which is the state that notices are worked out from. A mistake there used to cost a false notice. Now it cost a coordinate.
It also could not cover deletions, verdicts or turns, its result depended on the order of arrival (seed 4792), and the history, the inbox and taking back each had to know of it, and did not.

| option | outcome |
|---|---|
| Mend each case | Not built. The first version needed seven more rules, and then still failed alone. Each rule rests on a guess at what an author had seen |
| Give way only to other users' writes | Not built. It would hide the lone cases, and leave the same wrong places to two people, and the dependence on order |
| Only have editors stop saying what they undo | Not enough. A tab of 0.5.0 goes on saying it, an offline one for months. And what the trailing copy remembers of old undos would act on new edits |
| **No rule for undos, from a cut's level** | Chosen. The settled layout is the order of priority, with no exception |

**What was built.**

- Editors send neither `Undoes` nor `Returns`, at any level. So a new tab's undo is plain even before the raise. An undo no longer rewrites the values that its step had written and not changed.
- A cut states its level, in place of one flag for each level. A cut of level 8 reads neither op, and forgets what was remembered of undos.
- A cut of level 7 must still give way: servers of both releases settle it, and a log may be settled again. That rule is apart in `settlement/src/level_7`, with state of its own, and nothing in `lost/` makes a keep.
- What it reinstated stays in the annals, so a later replay makes the same keeps, and no shape moves at the upgrade.

**The tests.** `settlement/tests/level_7.rs` has 80 days of edits, with the corrections and rows that the code of 0.5.0 made of them. Cuts of level 7 must give exactly those, and cuts of level 8 the same layout as one cut without the two ops.
The test of the order of arrival, which was expected to fail, passes.

`editor/tests/editing/undoing_alone.rs` has one person make any gestures, undos and redos, with a cut after each step or after several. Each undo and redo must give the earlier export and the same paths in **Why?**, at once and once settled, with no notice. 3,150 seeds pass on each of its two layouts, so the editor needed no further change.
`web/tests/undo-alone.test.ts` does the same in Chromium against real servers. With 0.5.0, six of its seven cases fail. **Why?** still says who wrote a source last and when, which after an undo is that undo.

**The cost.** An offline Undo or Esc again beats a colleague's earlier move that it had not seen, as any offline edit does. Both are told, and one click restores the move. That is a wrong place which somebody hears of, in exchange for one that nobody did.
