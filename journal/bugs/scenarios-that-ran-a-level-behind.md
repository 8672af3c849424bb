# Scenarios that ran a level behind

**Found by.** Raising the level to 9.

**How it showed.** Five of the server's scenarios and one test of `delays` failed, though no rule had changed.

**Cause.** A scenario's cluster notes no level unless it asks. So nearly all of them had tested level 7, while every real cluster ran at 8: with no hurried cuts, no packed log, long requests and one volume at a time. Deleting those gates makes every scenario test what ships.

| test | what it met | change |
|---|---|---|
| the line of 0.3 Mbit/s | 15.3 s for its limit of 14.2, with hurried cuts on and short requests still off. No real cluster has that mixture | None. It passes without the gates |
| `forking_again_and_again_…` | The `sync` was answered with "reload first". A real copy then asks again, and the scenario's did not | It asks again. The assertions are the same |
| `old_servers_stay_until_…` | It dropped answers with one file, and volumes now come several at a time | It drops both |
| `a_site_is_waited_for_past_the_disk_budget_…` | The packed log stayed within the budget | Four times the edits |
| `nor_when_its_server_restarts_…` | A quarter of a packed log is less than the checkpoints that a start writes | The start may add less than one segment, and a further drag must add under a quarter |
| `a_small_disk_that_nobody_knew_of_…` | It wanted the newcomer to wait for an edit. The arbiter now cuts unasked | It demands that the past was too large, and arrives with no edit |

**A wrong guess.** The `sync` seemed starved by the pause between audits, and counting audits from an earlier stage was tried. A trace showed that the server had answered after 0.25 s.
