# A new attribute landed on a stranger

**Who found it.** A tester, in the browser.

**How it showed.** **Add an attribute** outlasted its deleted shape, and wrote to a new one with that id. A form that was empty when its branch ended wrote to the live layout.

**The cause.** The inspector had begun to wait for typing, but this form knew its shape only by id, and its branch only from the first key.

**The fix.** It notes both when it gets the focus, and keeps them after a refusal.

**The test.** “a new attribute…” and “a form that was opened…” in `web/tests/typing-meanwhile.test.ts`. Neither was refused before.
