# Two counts that overflow

**Found by** the fuzzer, with `LOFT_FUZZ_SCALE=60 LOFT_FUZZ_SEED=77` at `b7d8f51b`.

**How it showed.** A forged message from a peer overflowed an addition in `Office::poll`, and a forged trailing checkpoint one in `Forked::remember`. That panics where overflow is checked, and wraps elsewhere.
A real one would have to come from a server that holds the cluster's secret, or pass a checksum.

**Cause.** Vectors refused counts from 2^62 on. The other numbers that a server adds to were read as they came: here the time of the last cut, and the count of remembered edits.

**Fix.** The same rule now reads a ledger's counts and times, a batch's time, a cut's bound and every count of overdue edits. Sums of the last stop at a number that can be read back.
A trailing checkpoint is refused if it counts more remembered edits than it has, or more keeps than a priority can number.

**Tests.** `a_count_or_time_that_could_overflow_is_refused` and `a_checkpoint_whose_counts_could_overflow_is_refused`. The forged checkpoint is kept for the fuzzer. The message is in an encoding that has since changed.
