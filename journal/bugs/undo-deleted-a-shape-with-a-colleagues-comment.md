# Undo deleted a shape that a colleague had commented on, and a branch emptied it

**Found by.** A model tester, in Chromium.

**How it showed.** Undoing a duplicate took away the subject of a colleague's thread, with no word. A visit to a branch left nothing to undo.

**Cause.** Undo looked only at values, constraints and checks. One history served the live layout and branches.

**Fix.** A new shape with a colleague's later post stays, and Undo says so. The live layout's steps are set aside on a branch. They come back unless the branch ended under the user, whose next Undo would be meant for that.

**Test.** `colleagues::undo_leaves_a_new_shape_that_a_colleague_has_commented_on`, and "undo outlasts a visit to a branch" in Chromium.

**Cost.** None.
