# A damaged last commit was dropped in silence

**Found by** a model tester, with `leads-damaged-last-commit-is-dropped-in-silence`. The manual admitted it.

**How it showed.** A lone server lost power, and one byte of its last commit was bad. It served without an edit that it had acknowledged, and called its folder intact.

**Cause.** Only the file `mark` tells a damaged last commit from a torn one, and that file was never synced.

**Fix.** A server whose own disk is a majority of its site syncs the mark before it acknowledges. The folder then opens as damaged, as it does for any other commit. Every server also logs what it drops. The script puts an old mark back by hand, which no loss of power can now do there, so it passes by that line of the log.

**Tests.** `a_server_that_is_alone_at_its_site_makes_its_mark_durable_before_it_acknowledges`, `a_last_commit_that_is_dropped_is_told_of_and_zeros_are_not`.

**Cost.** Such a server makes two fsyncs for each commit. A site with several servers makes one, as before, since a neighbour has the commit.
