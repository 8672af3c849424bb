# An id meant a colleague's shape on a branch

**Found by** a tester, with `clients-branch-edit-lands-on-colleagues-shape`.

**How it showed.** Two people made an `N` on one branch. The loser's next `delete N` took the other's shape. An `N` made in the live layout did the same.

**Cause.** Laying gave the later shape another id, and told nobody. The client looked for lost ids only in the live layout.

**Fix.** Laying reports each renaming, of constraints and checks too. The copy tells its own, and the client maps the old id as it does
in the live layout. A live edit that takes such an id renews the view at once, where it used to wait for up to 25 s.

**Test.** `an_id_that_goes_to_a_colleague_goes_on_meaning_ones_own_on_a_branch`.

**Cost.** One renewal for each such edit.
