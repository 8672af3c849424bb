# Three wrong clocks of five

**Found by** the model tester `t-record`.

**How it showed.** After a power cut, two right servers of one site came back, then one server of each site with its clock a year ahead, and then the rest. The cluster's time ended a year ahead.

**Cause.** Only a server's start waited for enough clocks. One that served already followed the median of the five that it had heard.

**Fix.** Until most of all the clocks agree, or all are heard, the time is no later than what a majority of the server's own site shows.

**What I weighed.** Holding the last time until enough are heard does nothing for a wrong server that gives up waiting. Taking the earliest clock lets one that is behind decide at any cut-off site.

**Test.** `nor_when_the_wrong_ones_are_most_of_those_that_have_come_back` in `crates/server/tests/scenarios/dates.rs`.

**Cost.** A site whose own clocks are mostly behind stamps early for as long as too few others are heard. If most of its own and most of those heard are ahead, it is as wrong as a cut-off site.

## One slow clock of five

That cost was a wrong answer. With one neighbour unheard, a site of three needed both its clocks to bear the others out, so one slow clock outvoted four right ones. It had been called a choice between two runs, and the other was the worse.

| where its own site is split | what then pushes the time for good |
|---|---|
| Take the median of the clocks that are heard | One fast clock at each of two sites, though each site has a sound majority |
| Take it if four of five agree | Four fast clocks. But two slow ones at different sites still set a site back |
| **Let most of another site vote for the unheard neighbour** | Chosen. Most of a site's clocks must be fast, which could push it already |

Any five servers of nine with two at one site have most of another, so one slow clock no longer matters among five.
**Left.** Two at the site and one at each other, with one of the two slow. That looks just like one fast clock at every site, so it waits for a fifth, and holds early edits meanwhile.

**Tests.** `one_slow_clock_of_five_sets_no_site_back`, which had been expected to fail, and the two after it.
