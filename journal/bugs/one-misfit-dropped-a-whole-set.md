# One misfit dropped a whole `set`

**Found by** a tester, with `clients-publish-drops-values-beside-a-misfit`.

**How it showed.** A branch gave 20 shapes `deck = "upper"` in one `set`, and a colleague made one of those a number. Publishing
named that one, dropped all 20, and ended the branch.

**Cause.** `Trial` narrowed a refusal down to one request, and no further.

**Fix.** It goes on into a `set`. Rehearsals find the values that are refused, each gets a question, and the rest are made as one
`set`. Making them in several would be shorter, but changes which wins where two are tied. Take-backs, restores and carried fixes
use the same code.

**Test.** `a_value_that_no_longer_fits_is_left_out_alone`.

**Cost.** One more rehearsal of a refused `set`, and an eighth as much again at each level for each misfit.
