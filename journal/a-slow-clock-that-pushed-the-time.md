# A slow clock that pushed the time ahead

**Found by** the simulator, seed 207328267: an edit was saved 52 minutes ahead of the true time.

**Wrong guess.** The README blamed a copy's clock together with a server's. The copy's had no part in it, and the server's was 52 minutes *behind*.

**Cause.** The date is what most clocks at most sites have reached, and a clock that has not been heard counts as zero. At a site with one server down and one slow, that is the slow clock, and of two sites the earlier decides.
A date that is behind is meant to be harmless, since it only delays what expires. But the arbiter also subtracts it from the newest edit's time, and so noted in the calendar that the time led the date by 52 minutes.
The next server to start [resumed that lead](no-edit-from-the-future.md) on top of its right clock, and the others followed.

**Fix.** For the lead, a clock that has not been heard counts as showing what the calendar already expects (`nearest_date_us`). So a lead changes only if the clocks that were heard force that, in either direction.

| option | why not |
|---|---|
| Count unheard clocks as infinite | One fast clock beside one that is down would then wipe out a true lead |
| Note nothing until all are heard | A dead server would leave pushed edits undated for good |
| Do not resume a lead | It is what keeps a laptop's evening from being handed back after an outage |

**Test.** `one_slow_clock_beside_a_server_that_is_down_pushes_no_time`, which was out by 3,579.97 s of an hour. The 40 other scenarios of dates are unchanged. **Cost:** none.
