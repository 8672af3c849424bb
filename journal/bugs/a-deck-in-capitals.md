# A deck in capitals

**Found by** a tester, with `paper-deck-column-is-ignored-by-cut-lists`.

**How it showed.** Decks came from a column headed `Deck`. A tee on deck 4 took 65 mm off a pipe on deck 3, with no problem listed.

**Cause.** Typed names go to the attribute that exists, in any case. Piping read only the exact name `deck`.

**Fix.** Piping reads it in any case. Adding it to the names that typing lowers was weighed: that fixes its type, and leaves layouts that have `Deck` already.

**Test.** `a_deck_counts_however_its_attribute_is_spelt`. Only the tester's script was seen to fail before the fix.

**Cost.** A look at the names of a shape's further attributes, where untied piping touches.
