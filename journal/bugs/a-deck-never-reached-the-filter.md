# `Deck` never reached the filter

A model tester imported a list with the heading `Deck`. The filter said that no shape has a deck, and following its advice wrote `Deck` again.

**Cause.** Piping and the inspector take any spelling of that name, and the filter only `deck`.

**Fix.** The filter looks the name up as the inspector does.

**Test.** `the_filter_has_the_decks_in_the_layouts_own_spelling`.
