# Two revisions of a specification were mixed

**Found by** a model tester.

**How it showed.** One site imported shorter elbows while another imported a wider gap. The row had both, which neither list says, and there was no problem.

**Cause.** An import wrote only the cells that differed.

**Fix.** An import that changes anything writes every cell of every row, the empty ones too. All its ops have one time, so the later import wins each, and the earlier's author is told of lost work.

**Weighed.** Deleting the rows and making them anew would give the "imported twice" problem, but would end their constraints, comments and history at every revision. A list's hash on each row could not be written to a frozen one.

**Test.** `of_two_revisions_that_are_imported_at_once_the_later_stands_whole`.

**Cost.** 17 writes for each row. A row that only the earlier list adds stays.
