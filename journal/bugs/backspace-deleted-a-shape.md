# Backspace in a box deleted a shape

**Who found it.** A tester, in the browser.

**How it showed.** A colleague emptied the attribute that was being typed in, or deleted one of two selected shapes. The next Backspace deleted the selection.

**The cause.** The box went, so keys became shortcuts. The inspector waited only if nothing was left selected. A gap's box went with the shape's last constraint too.

**The fix.** The inspector waits whenever the selection shrinks. An attribute's row and the list of constraints stay while they have the focus.

**The test.** “Backspace stays in…” in `web/tests/typing-meanwhile.test.ts`. All three lost the shape before.
