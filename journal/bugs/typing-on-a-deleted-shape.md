# Typing vanished with its shape

**Who found it.** A tester, in the browser.

**How it showed.** A colleague deleted the shape. The box went, and the next keys were shortcuts.

**The cause.** The inspector followed the empty selection at once.

**The fix.** It waits until the box is left. The refusal then quotes the text.

**The test.** “typing goes on in its box…” in `web/tests/panels.test.ts`.
