# A length that was a text

**Found by** a tester, as a lead.

**How it showed.** `bore = 50 MM` matched nothing, in silence.

**Cause.** Units are in lower case, so the value was a text, which no number equals.

**Fix.** The query gets a note, as for a misspelt name. Reading `MM` as a unit would change the shapes of older releases.

**Test.** `a_name_that_the_layout_lacks_is_doubted`.

**Cost.** None.
