# Half of a turn gave way

**Found by** a tester, with `tabs-giving-way-makes-values-that-nobody-chose`.

**How it showed.** Ann turned a pipe, Bob nudged it, and Ann undid the turn offline. The pipe ended with his two `x`s and her two `y`s, and a length of 0. Nobody was told.

**Cause.** Each value of an undo [gives way](an-undo-gives-way-in-settlement.md) by itself.

**Fix.** The undo of a turn gives way to nothing. It is an ordinary edit, as in 0.4.0, and the colleague is told of the loss. Giving way as a whole would need settlement to take back its constraints too.

**Test.** `the_undo_of_a_turn_stands_whole_and_the_colleague_is_told`. Only the tester's script was seen to fail before the fix. The same tester's other cases are open, and no fix was tried. The three tests after that one are expected to fail. A return to a write that its author has undone should rank no later than that undo's value. An emptying is stored as an empty value, and should be kept as absent. A first value or a keep is no open write, so it is never a rival.

**Cost.** The colleague's nudge is lost, with a notice.
