# Plans and lists went by a name's two cells

**Found by** model testers.

| how it showed | cause | fix |
|---|---|---|
| An apply wrote 304 over a sister's `CuNi`, and asked a false question | It compared the number's cell, which was empty on both ships | A sister's value, and both sides of a difference, are what the name shows |
| A take-back or a restore turned `316L` into 316 | An outranked number stopped showing with its equation, so the plan wrote it again | Such a cell is no aim and no change. No plan takes a name from the other type unless it aims at that too |
| The activity had one key twice, and `null` for the old type | Each cell was listed | Each side has the name once |
| The history, and a plan's text, called an emptying `null`, which is the error | The JSON writer spelt both alike | It leaves an absent value out, as comparisons did. The history lists such names as `emptied`, and commands print `none` |
| An export gave an unset value a 0, so its import could be released | A file had no spelling for it | An `unset` line, in drawings too, and an empty cell in a list |

**Weighed.** `{"absent":true}` in place of a value is what edits use, but the API's description promises a number, a text or `null` there. In a shape's line it would also lose the type that the equation needs. The inbox's `lost` and the client's `get` keep the `null` that they document.

**Tests.** `a_sister_keeps_its_own_value_of_a_name_whatever_the_types`, `a_restore_never_writes_the_number_that_a_text_has_outranked`, `a_take_back_writes_no_number_over_a_later_text`, `a_name_has_one_value_on_each_side_and_an_emptying_is_no_error`, `no_file_gives_a_value_to_an_attribute_that_has_none`.

**Cost.** An equation that read an outranked number does not come back, and the plan says so. Loft 0.6.0 refuses a file with an `unset` line. A freeze does not record whether its 0 was a value, so a frozen attribute that was emptied is still exported as 0: the first version changed a frozen block's file when an emptying was kept out.
