# Two ways to a layout led nowhere

**Who found it.** A tester, in the browser.

**How it showed.** A supplier who opened `/` got an error. **Layouts…** linked to the page's node after that had died.

**The cause.** `/` leads to the first layout, on which a supplier has no role. The links were relative.

**The fix.** Such a user gets the list, or the only layout. If the page's node does not answer, the links go through the one that the copy uses.

**The test.** The last two in `web/tests/layouts.test.ts`.
