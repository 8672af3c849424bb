# A cut dropped a colleague's edit

**Who found it.** A tester, in the browser.

**How it showed.** He saved a part number while she was asked about a large cut. Her paste had the old one, and nobody was told.

**The cause.** The copy was made before the question, but the deletion counted as having seen everything up to the answer.

**The fix.** A deletion has seen what its mark had. His edit is then listed as lost. The paste still has what was copied.

**The test.** The last in `web/tests/typing-meanwhile.test.ts`. His inbox stayed empty before.
