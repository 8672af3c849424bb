# Things that only looked the same

**Found by** model testers, with lists and pastes as people make them.

| how it showed | fix |
|---|---|
| A paste put `Material` beside `material`. A bill by one left the other's shapes blank, under "no problems". Where only `material` existed, a bill by `Material` was refused | A bill reads every spelling, the typed one first. The rarer spelling is a `twin` |
| A zero-width space, a no-break space or a separate accent gave two rows for one part | A bill's row, a typed code and a list's cell go through `tidied`. A code that has a plain twin is a `twin` |
| Two cut-off sites made one small import, and every shape was there twice | Equal shapes under one id are a `double` |

**Cause.** Forms, lists, drawings, the notes of queries, decks and sisters each had their own idea of a name that is the same: some trimmed, some lowered only ASCII, and none knew of Unicode. They now share `name_key` and `tidied`, which use ICU's composition and its list of ignorable marks. The program had both tables already, for host names.

| weighed | why not |
|---|---|
| Tidying in the layout, so that such names are one attribute | Stored layouts would open with other values, and copies with different Unicode tables could differ |
| Tidying in queries | A released part is stored as its query, so old releases would have other shapes and digests. That is why the twins are problems, though bills merge them |
| Compatibility forms (NFKC) | `m²` would be `m2`, and `½` three characters |
| Dropping every ignorable mark | Joiners are spelling in Persian and in Indic scripts. They stay after a letter that is not ASCII |
| Every code with a no-break space is a problem | A catalogue that uses them throughout would stop every release, with nothing wrong in its bill |
| One problem for each shape that has the rarer name | Thousands to accept by name, for one fault |
| `X`, `W` or `H` as twins of the standard ones | `H` is a pump's head. Only `Part`, `Label` and `Bore` count |
| Rejecting the second small import, as a [large one](an-import-from-two-sites.md) is | Its shapes show at once and may have been worked on. Shapes get no verdicts |
| Merging such doubles by themselves | [That was a bug](a-namesake-taken-for-a-double.md) once: two people can mean two things |

**Finding a code's twin cheaply.** The list is worked out 128 shapes at a time, and a twin can be anywhere. A search of the column for each part would be quadratic on a catalogue full of marks. So a part first asks whether the plain text is interned at all, and searches once for all that pass. The table of texts holds garbage that differs between copies, so it only filters: the search decides, and counts only values that were written.

**Tests.** `the_rarer_of_two_names_that_look_alike_...`, `a_code_that_only_looks_like_another_is_a_problem`, `equal_shapes_that_were_made_apart_under_one_id_are_a_double`, `names_and_codes_that_look_alike_share_a_column_and_a_row`, and two that have `hidden_marks` in their names.

**Cost.** The problem list reads every code once, and looks up every shape's id. Two marked spellings with no plain one are no problem, though a bill merges them.

**A double that was moved.** At first only shapes that were equal in every value were listed. So a site that moved its import during the cut hid all the doubles, and the bill counted both under "no problems". A value now tells two namesakes apart only if both still show what they were made with.
The price is that two which were made with different values are listed once all of those have changed. The editor's ids do not collide, so that takes scripts or files. The test is `a_shape_that_was_imported_twice_stays_a_double_whatever_either_site_did_to_it`.
