# A slow clock that pushed the time ahead

**Found by** the simulator, seed 207328267: an edit was saved 52 minutes ahead of the true time.

**Wrong guess.** The README blamed a copy's clock together with a server's. The copy's had no part in it, and the server's was 52 minutes *behind*.

**Cause.** The date is what most clocks at most sites have reached, and a clock that has not been heard counts as zero. At a site with one server down and one slow, that is the slow clock, and of two sites the earlier decides.
A date that is behind is meant to be harmless, since it only delays what expires. But the arbiter also subtracts it from the newest edit's time, and so noted in the calendar that the time led the date by 52 minutes.
The next server to start [resumed that lead](../no-edit-from-the-future.md) on top of its right clock, and the others followed.

**Fix.** For the lead, a clock that has not been heard counts as showing what the calendar already expects (`nearest_date_us`). So a lead changes only if the clocks that were heard force that, in either direction.

| option | why not |
|---|---|
| Count unheard clocks as infinite | One fast clock beside one that is down would then wipe out a true lead |
| Note nothing until all are heard | A dead server would leave pushed edits undated for good |
| Do not resume a lead | It is what keeps a laptop's evening from being handed back after an outage |

**Test.** `one_slow_clock_beside_a_server_that_is_down_pushes_no_time`, which was out by 3,579.97 s of an hour. The 40 other scenarios of dates are unchanged. **Cost:** none.

## That was half of it

Seed 1700001027, on the fixed code, pushed the time by 33 minutes with one slow clock again. At a site of two, or of one survivor, a slow clock sets the date back with every clock heard. For dating that is right, since nobody can tell it from a fast majority elsewhere.
The fault was to resume a lead over the *date* on top of the *median*. The arbiter now also notes how far the newest edit is ahead of the median, under `calendar/push`, and a starting server resumes that. A register without the key gives the lead, as before, and 0.4.0 ignores it.

**Test.** `nor_does_one_that_sets_the_date_back`, which was out by 3,579.96 s.
