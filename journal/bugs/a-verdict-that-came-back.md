# A verdict that came back

**Found by** the simulator, in 1 of 2,000 seeds without forks, once it checked that no copy reports a colleague's verdict twice. No released version had it.

**How it showed.** A copy removes a colleague's constraint while offline. The colleague's writer has been retired, and comes back with an edit. The copy reloads, and prints `accepted` for that constraint again.

**Cause.** After a reload, a constraint is news if the old layout had neither it nor its edit. The removal took the first away, and forgetting the retired writer the second.

**Fix.** What an unsaved edit removes is no news.

**A wrong guess.** I first counted those as accepted, which made a rejection of one news again. The simulator showed that in 3 of 6,000 seeds.

**Tests.** `a_verdict_is_not_repeated_when_its_retired_author_returns_while_its_removal_is_unsaved`, and the one after it, in `crates/copy/tests/transcripts/reload.rs`.
