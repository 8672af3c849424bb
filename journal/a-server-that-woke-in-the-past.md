# A server that woke in the past

**Found by** the model tester `break`, who was asked to break [the vote on the time](a-clock-that-stood-still.md). **Both are still open:** they were read too late for a fix to be tested.

| how it shows | cause | what to try |
|---|---|---|
| One server is stopped for 13 s. A draft that is asked of it in the first 100 ms after it wakes is saved, and loses to an edit that was saved 6 s earlier: up to 12 of 29, in 5 runs of 5. 0.2.0 is right. | [A pause or a jump](a-pause-or-a-jump.md) takes a long step for a jump until a fresh report bears it out. Reports that queued during the pause do not, but they count as hearing from the site, so the server serves. | Do not serve after a step until most of the site have echoed a later report. Relays and tabs on a waking server were not tried. |
| At a cut-off site of two, one suspended machine sets its neighbour back too. In 0.2.0 the neighbour stays right. | What most of two reckon is the lower. | Keep one's own reckoning in a tie. A silent neighbour's vote should also count a pause that the server has had. |

**Tests.** `a_server_that_wakes_serves_only_with_the_present_time` and `and_its_only_neighbour_keeps_to_its_own` are expected to fail.
