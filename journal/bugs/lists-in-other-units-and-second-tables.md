# Lists in other units, and second tables

**Found by** model testers, with lists as suppliers write them.

| how it showed | cause | fix |
|---|---|---|
| Under "All dimensions in inches", an elbow of 3 was 3 mm, and each cut 75 mm too long | Titles were not read, and a remark only for a cell that was a unit | Every cell outside the figures is read for a unit, in part lists with bores too. Words cannot cover every language, so each figure must also be possible at its bore |
| `"6,000"` was refused | No mark was ever taken for a thousands one | The same bounds decide, where just one reading is possible and no other cell contradicts it |
| `1) Long radius` was refused | A remark could not start with a digit | A row is a remark if no column of lengths has a figure |
| A specification's second table swapped its columns | A row with no digit was a remark | Headings must mean what the first do. A remark of several cells between figures is taken for unknown headings |
| `Deck 2,Coating` passed for a missing shape, and coatings became part numbers | Any id with a digit did | The row must also share its id's letters, or a cell, with a row that names a shape |
| `attribute: field_welds` made ` field_welds` | The name was taken exactly | Spaces count only if the row's stamp shows that it was exported so. `Field welds` and `Spec` are Loft's own names |
| `1 200` and `500,5` as field welds imported and then failed, and `-0` was the start | The text went in unread | Lists, drawings and the editor spell it by one function. A sign means from the end |

**Weighed.** Reading a second table under its own headings would be friendlier, but it may be another class of pipe. Converting inches needs to know which columns a title covers, and `DN` is never one.

**Tests.** `specifications.rs` in the exchange tests; `field_welds_are_cut_where_a_list_means_them`, and more cases in `lists.rs`.

**Cost.** A title that mentions inches about something else stops an import, and the message says so. A deleted shape whose row is like no other makes offers of the rows below it. A heading such as `V9,Coating` among valves still passes.
