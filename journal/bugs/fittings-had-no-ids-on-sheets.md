# Cut lists named fittings that the sheets did not

**Who found it.** A tester, in the browser.

**How it showed.** A piece ran from one fitting's id to another's, and no sheet had either.

**The cause.** Sheets printed only labels, and the ids of pipes.

**The fix.** A fitting has its id at its upper left corner, unless it is smaller on the paper than the lettering. Those of crowded fittings can cover each other, or touch a dimension.

**The test.** `a_sheet_prints_the_ids_that_cut_lists_name`.
