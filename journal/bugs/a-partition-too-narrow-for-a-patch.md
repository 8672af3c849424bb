# A partition too narrow for a patch

**Found by** a model that ran the chaos tests 20 times on an overloaded machine.

**How it showed.** `every_promise_holds_under_a_load_when_a_partition_heals_by_a_patch` failed once, since no patch occurred.

**Cause.** With a budget of 1 MiB, a server asks for a patch if it lacks over 1,024 batches. The test fixed the rate of edits and the length of the cut,
and a busy machine puts the same edits into fewer batches. At a load of 400 we counted about 2,200.

**Fix.** Under `--load`, a long partition ends only once the cut-off site is 1,200 batches ahead. The injector saves what is missing, one edit to a batch. The
test is as it was.

**Check.** With a script of 20 edits a second in place of 1,000, the same command had no patch before, and has three.
