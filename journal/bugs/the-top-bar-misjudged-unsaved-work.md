# The top bar misjudged some unsaved work

**Found by.** A model tester, in Chromium.

**How it showed.** It said Saved during a drag on a branch, which is sent only at its drop. With another tab working offline, its advice to reload sent nothing and took this tab offline. Edits that were set aside were "on their way".

**Cause.** It did not count a branch's open step, and its words did not ask why edits were waiting.

**Fix.** An open step counts as unsaved and not stored, so the tab asks before it is left. Beside an offline tab the button is **Go online and reload**. Edits that are set aside are called that.

**Test.** "a drag on a branch is not called saved before its drop" and "an offline tab's edit is sent from another tab" in Chromium. The words for edits that are set aside have no test.

**Cost.** None.
