# Signing out beside another tab's edits

**Found by** the model tester `papers`.

**How it showed.** A tab with unsaved edits said so when its user was signed out. The tab in which she clicked **Sign out** did not, so if the first had been closed, none did.

**Cause and fix.** The message counted only the tab's own edits. It now adds those that wait in the browser for other tabs.

**Test.** "signing out tells of the edits that another tab has left", in `web/tests/access.test.ts`. **Cost.** None. Another tab's edits are counted within 4 s.
