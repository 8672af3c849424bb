# A second table with a title

**Found by** a tester, with `bills-titled-second-table-is-still-misread`.

**How it showed.** Under a title, or with no empty line, a second table headed `Tag,Material` wrote a steel as a part number.

**Cause.** A heading of ids started a table only right after an empty line, since a shape may be called `Tag`.

**Fix.** It also starts one wherever the layout has no shape of that name. Where it has, the row is still read as that shape's.

**Test.** Two more cases in `a_list_that_cannot_be_trusted_changes_nothing_and_says_why`. Only the tester's script was seen to fail before the fix.

**Cost.** A typed row for a deleted shape called `Tag` or `Item` refuses the list.
