# Three reads with `sync=true` were of the live layout

**Found by.** A tester, by reading.

**How it showed.** It was not shown on a cluster. `digest`, `problems` and `branch=` could give a state that settlement takes back.

**Cause.** They were left out when other reads went over to the settled layout.

**Fix.** They read the settled layout too.

**Test.** `a_read_that_syncs_shows_no_value_that_is_not_settled`, for `digest`. It was not seen to fail first.

**Cost.** They wait for a cut, as other such reads do.
