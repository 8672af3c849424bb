# A sent comment with a mention was nowhere for three seconds

**Found by.** A model tester, in Chromium.

**How it showed.** With the tab's server hung, the box was empty, the bar said Saved, and the tab closed without asking. The comment was lost.

**Cause.** The page asked the server who has a role after it had dropped the draft, and before it made the edit.

**Fix.** It asks when `@` is typed. Sending makes the edit at once if the mentions are of people that the tab knows. Only otherwise does it wait, and then the box shows the text as being sent, and the tab asks before it is left.

**Test.** "a mention waits for no server, or its tab asks before it is left" in Chromium.

**Cost.** Somebody whose role ends between the `@` and Enter can still be mentioned.
