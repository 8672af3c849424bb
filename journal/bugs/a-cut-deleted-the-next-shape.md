# A cut deleted the next shape that was clicked

**Who found it.** A tester, with `browser-cut-deletes-the-next-shape-clicked.ts`.

**How it showed.** Ctrl+X on 19,000 shapes, and a click 150 ms later: the clicked shape went, and the others stayed.

**The cause.** The page waited for the copy, and then deleted whatever was selected.

**The fix.** The model marks the selection as the command begins. A cut, and the question about a large deletion, delete the marked shapes. No other edit reads the selection after a wait.

**The test.** “a cut takes what was selected…” in `web/tests/editing.test.ts`, which holds the worker's messages back and so needs no race. It failed before.
