# Forms that said more than they did

**Found by** a tester, in Chromium.

| how it showed | cause | fix |
|---|---|---|
| Deck 3 was a number from one form and a text from another | [Each guessed](one-steel-for-another.md) | One reader |
| "Label = part" on a new text gave the equipment the part number "Text" | An empty part takes the label, so that nothing typed is lost | The label of a new text does not count as typed |
| "Set x on 2 shapes", though they were tied and one got the value | It counted requests | It counts the shapes that show the value |

**Test.** `setting_all_reads_as_the_inspector_does_and_counts_those_that_got_the_value`, `a_text_that_nobody_has_typed_into_is_no_part_number`.

**Cost.** One more read for each shape that is set.
