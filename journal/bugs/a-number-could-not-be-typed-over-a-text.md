# A number could not be typed over the text that had replaced it

**Found by.** A model tester, in Chromium.

**How it showed.** `316` after `316L` stayed a text, and `50 mm` for all gave some shapes a text and others a number, which split a bill's row. A search for `316` missed the number. Equations refused `−`, `×` and `÷`, and the search refused words in quotes.

**Cause.** A form kept whatever was typed over a text as a text, and a search read only texts.

**Fix.** Over a text that nothing reads, a length is a number if it has its unit, or is plain and the name has held numbers. A search for a number also asks the further attributes that users give. The signs and the quotes are read.

**Test.** `typing::a_number_can_be_typed_over_the_text_that_replaced_it_and_is_found` and `typeset_signs_and_quoted_words_are_read`.

**Cost.** None.
