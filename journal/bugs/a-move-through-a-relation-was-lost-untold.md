# A move through a relation was lost, and nobody was told

**Found by** a model tester. In a row at an equal pitch, one person set the fourth pump to 9,000 while another moved the second. It ended at 10,500 with both inboxes empty, and a branch published that with no question.

**Cause.** The write went to a lever, which was worked out from what its author saw. The write of what was asked was no source, so its own edit named it.

**Fix.** That write is left unnamed while it shows, on the attribute that the relation computes, and each edit names those that it ends. The ordinary rule then finds the loss. A branch compares what such a write came to when it is laid. Writing the row's other sources too would have let the newest move win, but would pass for a choice in every undo and take-back, so it was not built.

**Test.** `a_move_through_a_relation_that_is_lost_is_told_and_comes_back`, the seeded `one_that_is_knowingly_replaced_is_not`, and `a_move_through_a_relation_is_asked_about_once_its_row_has_changed`.

**Cost.** Its author looked at each restated equation for every edit, and now looks [at far fewer](../what-a-large-edit-costs-its-author.md). It needs a relation with a key, and does not cover a fitting's seat.
