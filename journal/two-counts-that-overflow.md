# Two counts that overflow

**Found by** the fuzzer, with `LOFT_FUZZ_SCALE=60 LOFT_FUZZ_SEED=77` at `b7d8f51b`. **Not studied.**

Two mutants overflowed an addition, which panics only where overflow is checked, as in tests: a forged message from a peer in `Office::poll`, and a forged trailing checkpoint in `Forked::remember`.
A real one would have to come from a server that holds the cluster's secret, or pass a checksum. The inputs are not kept, since every run would replay them; the seed gave them at that commit.
