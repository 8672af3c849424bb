# Founders worked out different seeds

**Found by** a model tester, with `operator-restore-in-mid-upgrade-splits-the-register`, `operator-restore-by-two-releases-keeps-a-removed-user` and `operator-sister-in-mid-upgrade-stops-the-upgrade`. All three showed again with 0.5.0 beside 0.6.0.

**How it showed.** After a restore while machines ran two releases, a release was missing at a site, one name stood for two states, a backup lacked a release and exited with 0, and a removed user went on saving. The status said that all was well. A sister that was made then never opened, and the upgrade waited for it.

**Cause.** Each founder worked out its own seed, and the seed's id was only the backup's. 0.6.0 put one more key in the register than 0.5.0. Writing that key later took effect on one side, so the sides' versions differed, and with them the outcome of every later compare-and-set. No digest covered the register.

**Fix.** From level 9, founders take the first seed that one of them offers, and its id hashes all of it. At level 8 a test holds the seed to 0.6.0's bytes. Servers compare digests of the register, and a split is told and repaired. [The design](../one-seed-and-one-register.md) has the options.

**Tests.** In `crates/loft/tests/cluster/seeds.rs`, and the scenarios `seeds_that_differ_in_one_record_or_one_noted_rank_do_not_mix` and those of `split.rs`.

**Cost.** A founder stores its seed once more until the layout opens, and creating one takes one more change of the directory. If the only founder that has the chosen seed dies before another has fetched it, the layout waits for that machine. The arbiter asks each server for its status every 20 s. A backup asks them once, which takes 3 s if one hangs.
