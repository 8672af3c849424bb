# A tab lacked its browser's saved edits

**Found by** reading, once [native clients were mended](a-run-without-its-folders-edits.md). A tester then found a gap in their rule (`ledger-stored-copy-forgets-whose-edits-it-has`).

**How it showed.** A tab saved a move at a cut-off site, which died. After a reload the move was gone, from the kept layout too. A folder lost sight of its edits likewise, if its stored copy had been made anew.

**Causes.** The editor did not use the rule. And a snapshot is stored with the last edits only of the writers that its hello named.

**Fix.** The page hands its memos to the worker. If all sites answer within 3 s of an opening that is ahead, it loads again and insists on nothing. A run's first hello names the earlier writers even with no stored copy. If a node is behind the stored snapshot, that one's own table of writers is read too.
The rule also trusted the journal to show an edit that was still there, though that was then set aside. Such a run now opens ahead as well (`it_insists_on_those_that_are_still_in_its_journal_too`).

**Tests.** The two reloads at the end of `kept.test.ts`, and `a_run_insists_on_saved_edits_that_came_in_a_later_runs_snapshot`. They were written with the fix.

**Cost.** A tab that keeps the layout reads its memos before it starts. At a node that is behind, one more snapshot may be loaded. A tab that keeps nothing is a new client, and starts from what its server has.
