# A saved view lost its branch

**Who found it.** A tester, in the browser.

**How it showed.** It opened wherever the tab was, and a name in use was replaced unasked.

**The cause.** It kept only the address's fragment.

**The fix.** It keeps its branch, and replacing asks first. Older views are of the live layout.

**The test.** “a saved view keeps its branch…” in `web/tests/branches.test.ts`.
