# One id for reading and writing

**Found by** us. It was a known issue.

**How it showed.** After `renamed`, a script set `V.x` to 3 and read 1. One that read a value to work out the next wrote the colleague's onto its own shape.

**Cause.** Edits went through the table of ids that the script had given, and `get` did not.

**Fix.** `get` goes through it too. A `get` that has the new id beside the old reads both shapes.

| option | against it |
|---|---|
| A `get` with the new id ends the old meaning, as an edit does | A script for 0.4.0 that then edits by the old id would change the colleague's shape |
| Exports and queries use the script's ids | Copies with the same edits must export the same bytes (promise 2), and the colleague's shape would have no id. Both list the two shapes under ids of their own, so nothing in them is wrong |

**Test.** `a_renamed_id_means_one_shape_in_edits_and_in_get`, in place of the script `a-renamed-id-means-two-shapes`.

**Cost.** 0.4.0's manual said that `get` reads the colleague's. A script that wants that must now name the new id in the same `get`, or `sync` first.
