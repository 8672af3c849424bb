# Units of other things stopped a list

**Found by** a model tester, who gave 90 small lists to 0.6.0 and to the build that first looked for units. No release had the refusals.

**How it showed.** A specification in millimetres was refused for `Weight in kg per metre`, `NPS in inches; dimensions in mm`, a `UOM` of `M`, or headings of two rows that came again on its second page. A part list with bores was refused for `Lengths in m`. One deleted valve in a list of pipes held back all rows below it. And `Alle mål i cm`, or a flange of 4.5 at bore 300, was still read as millimetres.

**Cause.** Any name of a unit counted, whatever it was the unit of. Rows were alike only if a text was the same, which part numbers never are.

**Fix.** A unit does not count after `per` or a number, or when its only subject is one that the list's figures do not give. Metres count only where a unit is expected, since a specification's figures show them anyway. Rows under the first headings may come again. Texts are compared without their digits. A flange's least length grows with its bore.

| weighed | |
|---|---|
| A statement is about any unread column that it names | `Lengths in inches` would pass in a specification with a column `Length` |
| Figures that look like millimetres overrule a statement | A table that is all in inches, bores too, looks like that |

**Tests.** `a_unit_that_is_about_something_else_stops_nothing` and the two after it; `a_unit_of_lengths_or_quantities_says_nothing_of_bores` and the next.

**Left.** The words are mostly English. `Dimensions in mm (inches)` is still refused, and a `stock` of 240 with no unit is read as millimetres.
