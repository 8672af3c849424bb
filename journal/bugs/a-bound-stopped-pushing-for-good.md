# A bound stopped pushing for good

**Found by** a model tester. Removing one bound of a frozen shape switched the others off. So did giving a fall to a pipe with a least length. Removing a bound whose input was a text left its check, and lost the shape's place. Adding a bound made a pushed shape forget its place.

**Cause.** Nothing ever made a formula that was missing. A length was made linear by the pipe's present values. Whether a removal meant the bound was guessed from whether a new formula could be defined.

**Fix.** A repair adds missing limits too, on a task of its own, so that a stopped import cannot hold it up. A bound on a length notes the two ends that it was typed between. A new formula keeps the old place unless the shape would then move.

**Test.** `a_frozen_shape_keeps_its_bounds_and_gets_their_formula_back_after_the_thaw`, `a_least_length_outlasts_a_fall`, `a_bound_is_removed_while_its_input_is_a_text_and_others_come_and_go`, `a_pushed_shape_remembers_its_place_through_a_further_bound`.

**Cost.** Removing one of several bounds of a frozen shape is refused, since no formula can be defined on it.
