# Two seeds that were traced, and stay open

**Found by** the simulator. Each is now a scenario that is expected to fail, since any change of behaviour moves a seed.

**2998849020, forked edits out of their places.** Printing every admission at that writer's priorities showed the audits' copies placing both edits rightly, and every trailing copy finding no rival for the second.
The run's disk budget was 4,000 bytes, so no past was kept, and its cuts went in steps of three edits. The first edit had left the annals one step before the second came.
That is [the known case](../an-identity-for-neither.md) in which the first keeps its identity. The checker excuses it between two cuts, and had never seen it inside one. The excuse was not widened.
It breaks the rule that no disk budget changes a result. It takes a modified client. The fix is to name edits by their contents, or to keep edits that make something for as long as their prints.
Test: `an_identity_that_two_edits_claim_goes_to_neither_however_little_of_the_past_is_kept`.

**3107328029, a site that did not finish joining.** Nothing was stuck. Volumes of the past are asked for one at a time, at 120 ms each over a line of 80, and three sites were added in turn within the simulator's minute.
In the scenario, 168 volumes took 55 s over a line of 300 ms. It loses nothing and answers rightly.
By reading the settings, it cannot stall a real cluster for good: a volume has 4 MiB, or a 64th of a disk budget under 256 MiB, so only tests have hundreds of tiny ones.
Test: `a_distant_site_joins_though_the_past_is_in_many_small_volumes`.
