# One steel for another

**Found by** a tester, with `files-part-list-rounds-codes`, `files-query-takes-one-steel-for-another` and `files-bill-lists-one-part-twice`.

**How it showed.** Once any shape had the material 316, a part list stored 1.4404 and 1.4401 as 1.44. As texts, each matched the other in a query. A bill had
two rows for deck 3. A misspelt name in the query of a bill or a release got no note.

**Cause.** The inspector, the form for many shapes, the part list and the drawing each guessed a type in their own way. A query rounded a text to micrometres.

**Fix.** `Typed`, in the editor's crate, reads for all four. A value is a number only if that spells it the same, or if it has to be one. A query compares a text as an exact
fraction. A bill groups the text `3` with the number. Bills and releases carry the query's note.

A release stores its query, and not its shapes, so the exact comparison would have changed old releases. A new record says `exact`, and any other is read with rounding.
Putting quotes round the number when a release is made would have needed no flag, but `= 1.44` has no spelling that means the same in both readings.

A new column of a file stays text, as the manual promised. So a form makes a plain number a text where the layout has only texts under that name.

**Test.** `codes_keep_every_digit_in_a_column_of_numbers`, `every_digit_of_a_text_counts`, `an_older_release_keeps_the_shapes_that_its_query_picked_then`,
`a_text_and_a_number_that_read_the_same_share_a_row_and_a_misspelt_name_is_noted`.

**Cost.** A weight that a spreadsheet writes as `13.50` becomes a text on a shape that has no weight yet, with a note, since the spool `7.10` looks just the same. Values that were rounded stay so.

**A fault of the fix.** Writing the sample lists again as spreadsheets save them showed that `1,200.5` had become a text in a column of numbers, since it did not read back as typed. There the marks are now left out of that comparison, and only the digits must survive.
Test: `thousands_marks_in_a_column_of_numbers_make_no_text`.
