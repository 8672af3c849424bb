# Handed-back deletions were forgotten

**Found by** a tester, with `browser-handed-back-branch-forgets-deletions`.

**How it showed.** The branch of handed-back edits had 4 pipes and 2 locks, where the tab had shown 1 and none.

**Cause.** Edits with nothing left to give were dropped. Deleting what only an earlier handed-back edit had made looked like one.

**Fix.** Only the leading ones are dropped. Teaching that test about each kind of op would leave the next kind to be missed. The removal of a
saved comment or step, which was dropped too, is made again.

**Test.** `what_edits_from_the_future_made_and_took_away_again_is_not_on_their_branch`.

**Cost.** A later write that has been replaced is asked about.
