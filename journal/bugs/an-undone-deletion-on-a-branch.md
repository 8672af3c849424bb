# Delete and Undo on a branch stripped colleagues' ties

**Found by** a tester, with `page-undone-deletion-on-a-branch-strips-later-ties`. It is in 0.4.0 too.

**How it showed.** Ann deletes A on a branch. Bob ties, checks or locks A in the live layout. Ann undoes, and publishes. Bob's tie is gone, with no question and no entry.

**Cause.** The undo makes A anew, with the ties that Ann knew. `Granted` excused every untying of a shape that any step had deleted, because the question about the deletion covers those. With A back, no deletion was asked about.

**Fix.** A tie is excused only if the live shape still has the print that the deletion noted, which includes its ties. Otherwise publishing asks about it by name.

**Weighed, not built.** Taking both steps out of the branch, so that the tie stays. Cut and paste lose it the same way and are no undo, so the question is needed anyway.

**Cost.** If a shape that is back has changed in another way, publishing also asks about ties that it had gained between the branch's first edit and the deletion, and has not got back.

**Test.** `a_shape_that_is_deleted_and_brought_back_sheds_no_newer_tie_unasked`. Before the fix it found no question.
