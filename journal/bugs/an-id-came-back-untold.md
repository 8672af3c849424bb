# An id came back untold

**Found by** a tester, with `judge-branch-renames-back-untold`.

**How it showed.** When a live `N` was deleted, a script's `N_2` became `N` again, and its `delete N_2` took a colleague's shape.

**Cause.** The first fix told only of renamings that stood.

**Fix.** The way back is a renaming too. Ids from a hash of the origin would never pass to a colleague, but would change what stored branches publish.

**Test.** `a_script_hears_that_its_shape_has_its_id_back`.

**Cost.** None. An id that comes back between two runs needed [another fix](an-id-came-back-between-runs.md).
