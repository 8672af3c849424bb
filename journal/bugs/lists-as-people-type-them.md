# Lists as people type them

**Found by** a tester, with `papers-typed-list-is-misread`.

**How it showed.** A second table wrote a steel as a part number. Quotes were kept after a space, or lost before more text.

**Cause.** A second table needed the very same heading of ids, and the CSV library guesses at quotes.

**Fix.** Any heading of ids after an empty line or a byte-order mark starts a table. Quotes that read two ways refuse the list.

**Test.** Five more cases in `a_list_that_cannot_be_trusted_changes_nothing_and_says_why`.

**Cost.** A row for a shape called `Tag` or `Item` is refused after an empty line.
