# Setting the Length of all changed no pipe

**Found by.** A model tester, in Chromium.

**How it showed.** It said "Set Length on 2 shapes", and each got a further attribute of that name. So with Height and Z1. A specification skipped frozen pipes with no word, and differing ones showed as "none".

**Cause.** The form knew only stored attributes, and not the inspector's other boxes.

**Fix.** `PipeBox` says which box a name means, and the form does what that box does. **Add an attribute** refuses those names, but for the documented `length`.

**Test.** `lifts::setting_all_does_what_the_pipes_boxes_of_those_names_do` and `a_specification_says_that_it_differs_and_what_it_left_out`.

**Cost.** Lengths are set in turn, so at most 1,000 at once.
