# A viewer was told `applied`

**Found by** a model tester.

**How it showed.** A viewer of `main` who edited another layout moved a shape with `--dir`. She was told `applied`, and every later run showed that move, said `signed_out` and never synced. A demoted editor's folder did the same.

**Cause.** A copy read its role from its token, which has the highest on any layout.

**Fix.** A node tells each copy whether its user only views, as it connects and at a demotion. A connection now also ends when the role rises, so that the copy hears of that. A client folder remembers it for runs that open offline. A viewer's copy that finds an editor's unsaved edits sets them aside until she has that role, as a browser does.

Handing such edits back was rejected. They are kept on a branch then, which a viewer cannot make, so a demoted editor's day offline would exist only in one line of output.

**Test.** `a_client_goes_by_the_role_on_its_own_layout_and_keeps_an_editors_edits_for_that_role`.

**Cost.** One message, which only programs of level 9 are sent. A client that is demoted while it has unsaved edits says `not_saving`, and syncs only once it is started again.
