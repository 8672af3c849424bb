# A release made on a branch

**Found by** a tester, in Chromium.

**How it showed.** It was of the live layout, and not of what was on screen, with no word. The activity likewise listed the live layout's changes.

**Cause.** Imports, exports and plans asked whether the tab was on a branch. These two did not.

**Fix.** On a branch, the list of releases has no form, and says why. The activity says whose changes it lists.

**Test.** "what is about the live layout is not done on a branch".

**Cost.** None.
