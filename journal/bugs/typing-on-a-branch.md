# On a branch, typing or a cut counted as having seen newer work

**Found by** a tester, with `page-cut-or-typing-on-a-branch-wipes-unseen-work`. It is in 0.4.0 too.

**How it showed.** On a branch, Ann begins to type a part number, to cut, or to drag. Bob saves that value, live or on the branch. She ends her edit and publishes. His value is gone, and nobody is asked or told.

**Cause.** The editor gives each edit the sight from when it was begun. Only live edits used it. A step noted what its view held when it was made.

**Fix.** All that a step says of what its author had seen now comes from that sight (`sighted.rs`): the other steps, the outset, the values that it replaces and the prints of what it deletes. The stored form is the same.

**Wrong guesses.** The first test demanded that the winner's view list the loss at once. Only the loser's has to. But that showed that a view took its own steps to lack nothing, which its next step relies on, so it now works that out for them too. The test also demanded no question about a follower whose new value Ann had seen. Those count from the branch's first edit, as the manual says.

**Cost.** A step that has a sight reads the list of writers once. Not measured.

**Tests.** `a_step_that_arrives_while_one_types_counts_as_unseen` and `live_work_that_arrives_while_one_types_is_asked_about` found no question before the fix. The browser's "publishing asks about a value that was saved while one typed" covers the way from the editor.
