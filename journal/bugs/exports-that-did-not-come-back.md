# Exports that did not come back

**Found by** the model testers `files` and `papers`.

| how it showed | cause | fix |
|---|---|---|
| One formula that divides by zero made a draw.io export lose every constraint. | A constraint on an error value counts as having moved its follower. | The trial compares the values themselves. |
| A `null` text came back empty, and attributes past 240 vanished. | A piece kept one value for a name, and dropped the surplus in silence. | It keeps the pair that a layout file has, and all that a layout takes. |
| An untouched CSV was refused for a NUL, or for a label from a line break to a comma. A tab became `'`. | Guards against stray quotes, and trimming before the apostrophe came off. | A row whose own stamp ends it has swallowed nothing. |
| `Inlet;=1+1;` was a formula where spreadsheets split at semicolons. | Only the start of a cell was guarded. | Each piece is. A `sep=` line would have been simpler, but other programs take it for the headings. |
| A `.drawio.svg` over 10 MB had "no diagram", and a UTF-16 layout file was refused. | The XML library's limit on an attribute; no decoding. | `unescape`; `encoding_rs_io`. |
| `--dry-run` passed a file with a cycle. | It planned, and did not author. | It imports into a clone. |

**Tests.** `any_export_imports_as_the_layout_that_it_came_from` runs 1,000 seeded layouts with errors, ratios, shorthands and equal ids through all three formats.
`any_label_comes_back_from_an_export…` tries 2,197 labels. It caught my first fix, which trimmed a line break away and so took the next apostrophe for a guard.
