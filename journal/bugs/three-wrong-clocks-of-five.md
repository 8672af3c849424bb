# Three wrong clocks of five

**Found by** the model tester `t-record`.

**How it showed.** After a power cut, two right servers of one site came back, then one server of each site with its clock a year ahead, and then the rest. The cluster's time ended a year ahead.

**Cause.** Only a server's start waited for enough clocks. One that served already followed the median of the five that it had heard.

**Fix.** Until most of all the clocks agree, or all are heard, the time is no later than what a majority of the server's own site shows.

**What I weighed.** Holding the last time until enough are heard does nothing for a wrong server that gives up waiting. Taking the earliest clock lets one that is behind decide at any cut-off site.

**Test.** `nor_when_the_wrong_ones_are_most_of_those_that_have_come_back` in `crates/server/tests/scenarios/dates.rs`.

**Cost.** A site whose own clocks are mostly behind stamps early for as long as too few others are heard. If most of its own and most of those heard are ahead, it is as wrong as a cut-off site.
