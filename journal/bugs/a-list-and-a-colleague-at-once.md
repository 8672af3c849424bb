# A list and a colleague at once

**Found by** the model tester `yard`.

**How it showed.** `loft import --yes` of a large part list replaced values that a colleague had saved while it ran. Its report named none, and it exited with 0.

**Cause.** The list was planned on whatever one site showed when the client opened, and the copy's notices of lost work were thrown away.

**Fix.** A list syncs before it is planned, and again once it is saved, and prints each value that it overwrote unseen as an edit that restores it. Both waits end after 15 s, with
exit status 3, since an import need not hang on a cut-off site. A write that is made between planning and saving cannot be prevented without a lock, only told.

**Test.** `a_part_list_names_a_value_that_a_colleague_saved_while_it_ran`. **Cost.** Two syncs for each list.
