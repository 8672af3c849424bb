# An attribute and its twin

**Found by** a tester, in Chromium.

**How it showed.** `Material` made a second attribute beside `material`. `ballast ` with a space dropped 218 shapes out of `system = ballast`.

**Cause.** Only one form folded case, and only for Loft's own names. None trimmed.

**Fix.** `Typed::named` finds the attribute that some shape has, in any case, for forms, lists and drawings. Every text but a label is trimmed. A program's names stay exact.
Where a layout has twins already, each is reached by its own spelling, so that one can be emptied, and a query on either gets a note. They are no problem in the list: a script may mean `d` and `D`.

**Test.** `a_name_in_another_case_is_the_attribute_that_exists_and_values_are_trimmed`.

**Cost.** Looking a name up reads shapes until one has it.
