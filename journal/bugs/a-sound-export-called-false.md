# A sound export, called false

**Found by** a tester, with `operator-verify-rejects-a-frozen-blocks-export`.

**How it showed.** `loft release verify --where 'freeze = block'` said that an untouched export does NOT match.

**Cause.** It ran the query on the layout file, which has no freezes, so it expected no shapes.

**Fix.** It says that this cannot be checked, and gives two ways that can. The digest does not cover freezes, so nothing offline can show which shapes one has.
Taking the shapes from the export itself would pass a file from which one had been cut.

**Test.** `an_export_of_a_freeze_is_not_called_false_for_want_of_the_freeze`.

**Cost.** None.
