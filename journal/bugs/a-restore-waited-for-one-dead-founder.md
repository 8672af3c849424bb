# A restore waited for one dead founder

**Found by** a model tester, on real processes.

**How it showed.** The machine that had been given the backup died before its neighbours had fetched it. The command waited for ten minutes in silence.

**Cause.** It gave each site the file once, and then only asked whether the layout had opened.

**Fix.** Every 5 s it asks whether some founder of each site has the file, and gives it again if none has.

**Test.** `a_restore_gives_the_file_again_to_a_site_whose_founders_have_lost_it`.

**Cost.** One small request to each founder every 5 s.
