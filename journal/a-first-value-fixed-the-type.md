# A first value fixed the type

**Found by** a tester, in Chromium.

**How it showed.** A material typed as `316` could never be `316L`, or be emptied. One such shape refused a whole bulk edit.

**Cause.** A number and a text of one name are two attributes, and a write went to the one that showed.

**Fix.** A `set` of the other type takes the old attribute away and writes the new, unless a constraint or check names it. Both ops existed, so no format changes. Emptying a box takes its attribute away.
A batch of two requests from the editor would have left `set` alone, but Undo and taking back restore by name, and would have been refused.

**Test.** `a_number_can_become_a_code_or_be_emptied_and_that_is_undone`.

**Cost.** A program that sets a text on a free further number is no longer refused. A colleague's later, concurrent number shows beside the text, as any such pair does.
