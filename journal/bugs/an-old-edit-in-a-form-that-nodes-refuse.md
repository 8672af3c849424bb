# An old edit in a form that nodes refuse

**Found by** the model tester `ops`.

**How it showed.** A client folder from 0.2.0 held an unsaved batch of 249,500 checks. After the upgrade servers refused it for ever, and no later edit of that folder was saved.

**Cause.** A deflated edit may now decode to at most 64 times its length, and the new program sends a more regular one plain. But a copy resent the bytes that it had stored.

**Fix.** A stored edit that a node would refuse is encoded again when the folder is opened.

**Test.** `an_edit_that_an_earlier_release_deflated_too_far_is_sent_in_a_form_that_nodes_take`.

**Cost.** That edit crosses the network undeflated.

**What that fix broke.** If 0.2.0 had saved the edit and was killed before it noted that, the two forms had different fingerprints, and the copy took the servers' for a clone's. On real processes, a saved
batch of checks whose shapes a colleague had since deleted came back `unconfirmed`. Later edits of that run were handed back with it. The copy now keeps the old form in its journal, sends the new one, and knows
either for its own: `neither_form_of_that_edit_is_taken_for_a_clones`.
