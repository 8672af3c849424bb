# A shape that the history forgot

**Found by** the model tester `t-rec`.

**How it showed.** For a deleted shape whose edits had been forgotten, `loft history` said only that it knew of no such shape, as for a slip of the finger. Every other answer says what has been forgotten.

**Cause.** That refusal was made before the answer was described.

**Fix.** It now ends with the time up to which edits are forgotten. The last line of `a_gap_that_no_peer_can_fill_is_reported` checks that.
