# A double that had been edited

| | |
|---|---|
| found by | The model tester `edit` |
| how it showed | Two people deleted and undid one shape while apart. If it had a constraint and had ever been edited, both shapes stayed, one on the other, with "Yours differs". The part list had the part twice. |
| cause | An earlier fix made undo bring typed values back in a second edit, and the constraints went with them. A double counted as spare only if its ties were of the edit that made it. Every test used a shape that nobody had edited. |
| fix | The edits that tied a shape as it came back are noted beside the one that made it, in the keepsake too. |
| test | `two_undos_of_one_deletion_leave_one_shape_even_if_it_had_been_edited` |

Moving the constraints into the first edit was the other way. The typed values would then be written after the ties, and could move other shapes.
