# Undo ran over an edit that it had not seen

**Who found it.** A tester, in the browser.

**How it showed.** Offline, Undo or Esc in a drag put a shape back, and at the heal that beat a colleague's saved move.

**The cause.** An undo is a new edit, with a new priority. The loser was told in all eight cases that we tried: undo or Esc, directly or through a tie, with the gesture seen or not.

**The fix.** For each undo, the editor remembers when the values that it brought back were chosen. If its inbox has a colleague's value that is newer than those, and the undo's still shows, the tab restores theirs and says so. That is no step of the history.

**The test.** “an undo and a cancelled drag give way…” in `web/tests/undo.test.ts`. It failed before. It also checks that a move which was not undone still wins.

**A wrong guess.** We first asked whether the op that won was part of an undone step. An entry names the last such op, so two moves and one undo gave up the first move too. The test caught that, and `an_undo_gives_way_to_an_unseen_write_unless_a_later_move_stands` has seven such histories.

**Not built.** Dating the undo just after its step. An offline drag that is cancelled is itself later than the colleague's edit, so that would not help. Withdrawing a write needs copies to keep the one beneath it.

**Replaced.** Only that tab knew what it undid. [Settlement does this now](an-undo-gives-way-in-settlement.md).
