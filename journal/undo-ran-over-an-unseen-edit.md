# Undo ran over an edit that it had not seen

**Who found it.** A tester, in the browser.

**How it showed.** Offline, Undo or Esc in a drag put a shape back, and at the heal that beat a colleague's saved move.

**The cause.** An undo is a new edit, with a new priority. The loser was told in all eight cases that we tried: undo or Esc, directly or through a tie, with the gesture seen or not.

**The fix.** The editor remembers when its undone steps were made. If its inbox says that one of those, or its undo, beat a colleague's value, and the undo's value still shows, the tab restores theirs and says so. That is no step of the history.

**The test.** “an undo and a cancelled drag give way…” in `web/tests/undo.test.ts`. It failed before. It also checks that a move which was not undone still wins.

**Not built.** Dating the undo just after its step. An offline drag that is cancelled is itself later than the colleague's edit, so that would not help. Withdrawing a write needs copies to keep the one beneath it.

**Still open.** Only that tab knows what it undid, until it is closed or goes to a branch. Otherwise the undo stands, and both people have it in their inboxes.
