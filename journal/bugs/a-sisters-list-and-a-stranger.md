# A sister's list and a stranger

**Found by** a tester, with `paper-sisters-part-list-writes-to-a-stranger`.

**How it showed.** A sister exported a list, deleted a tank that had come by `release apply`, and gave its id to another. The list wrote to that one.

**Cause.** A row's origin counted only if the layout had seen that edit. A carried shape's origin is an edit of the first ship.

**Fix.** Such a row's stamp also has the shape's own identity, and seeing either is enough. Putting that in place of the origin was weighed: a layout forgets a deleted shape's origin, so the row would not find it after an undo.

**Test.** `a_row_of_a_shape_that_came_from_another_layout_is_not_written_to_a_stranger`. Only the tester's script was seen to fail before the fix.

**Cost.** 0.4.0 refuses a list that has such a stamp.
