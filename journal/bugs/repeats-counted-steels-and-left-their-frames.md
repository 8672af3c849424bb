# Repeats counted on steels, left their frames, and piled up on a bound

**Found by** a model tester. A copy of `SS316` was `SS317`, and of `V-101-DN50` `V-101-DN51`. A label with more words kept the old tag. A copy under `round(A.x, 600)` kept to frames that the ship does not have. Copies that a bound stopped lay on each other with no word.

**Cause.** Only `DN` and `PN` were known to be no tags, and the last number was always counted. A rule that depends on the origin was moved with the copy, steps and all. Nothing compared the copies with their pitch.

**Fix.** Sizes, ratings and common steels are passed over, and a tag is replaced as a word. A step stays the ship's. A remark counts the shapes that are off the pitch.

**Test.** `a_repeat_counts_on_a_tag_wherever_it_shows_and_no_steel_or_rating`, `a_repeat_keeps_to_the_frames_and_says_what_is_off_its_pitch`.

**Cost.** A grade that is not on the list, such as `A105`, still passes for a tag when it is a valve's whole label.
