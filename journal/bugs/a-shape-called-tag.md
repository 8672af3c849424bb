# A shape called Tag

**Found by** the author of [the check before it](a-second-table-with-a-title.md).

**How it showed.** If a shape was called `Tag`, a second table's headings `Tag,Material` were read as its row, and the steels below became part numbers.

**Cause.** That row reads two ways, and the layout was asked to decide.

**Fix.** It is always refused, unless it has an export's stamp or its id is written `="Tag"`. The tracking of empty lines is deleted. Taking cells without digits for headings was weighed, and misses `Weight 2`.

**Test.** `a_shape_that_is_named_like_a_heading_hides_no_second_table`, which failed before the fix. The shape `Tag` in older tests is now `Lid`.

**Cost.** A typed row for a shape called `Tag` or `Item` needs that spelling.
