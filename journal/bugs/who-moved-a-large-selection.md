# "Who moved this?" listed other systems' changes

**Who found it.** A tester, in the browser.

**How it showed.** With a whole system selected, changes to other shapes were listed under "The selection", each with **Take back**.

**The cause.** The page knows only the first ids of a selection, so it asked about the selection's bounds.

**The fix.** The model gives a query that picks exactly the selection: its ids, or its system. If there is none, the panel says to use the filter.

**The test.** "the activity of a large selection has no other shape's changes" in `web/tests/activity.test.ts`.

**The Person list** had only those whose rows had been loaded. The answer now has `people`, from the layout's table of writers. The test is "a person can be chosen whose rows are not loaded".
