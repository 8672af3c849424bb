# Stale clocks that outvoted live ones

**Found by** the model tester `last`.

**How it showed.** Site c is cut off. a-2 and then a-3 are suspended for 12 s, and their dates stay slow. All of site a was then 12 s behind, so an edit through a-1 lost to one from 6 s before. In 0.2.0 a-1 stayed right.

**Cause.** Each counts on c's three clocks by its own monotonic one, which had stopped. With two slow dates those made five of nine, so both reckoned the time wrongly, and outvoted a-1.

**Fix.** A server watches its peers' *monotonic* clocks, which reports already carry (`pace.rs`). If most of those in reach have gained on it within half a minute, it has lost that much, and adds it to the clocks that it cannot hear.
Those offsets make the date too, so two sites must show the gain, and a peer that has just noticed a step of its own does not count. A cut-off site keeps [its own correction](a-pause-that-was-taken-for-a-jump.md).

**Tests.** `a_site_in_touch_with_one_other_keeps_the_time_though_two_are_suspended_with_their_dates` and `and_though_those_two_stop_together` failed before.
`one_sites_clocks_that_gain_are_not_taken_for_a_suspension` and the test after it guard the limits.

**Wrong guesses.**

- Keeping the cut-off site's correction while any site is silent, as the tester and I first proposed. After the first suspension the median is still right, so there is nothing to correct. After the second, both are wrong at once.
- Letting other sites vote. A site that has booted with wrong clocks would then push a healthy one's time at the heal.
- Watching dates. A site's time server can step three of those in the same second.
- Asking only that most servers be in reach. The model tester `t-time` showed that with a site cut off and a server down, one site's three are most of five. Their jump pushed the time for good.
- That tester also showed two gaps, which now have tests. A cut-off site forgot its gains before another site could confirm them. And what was made up during a pause's reckoning was overwritten by that.
