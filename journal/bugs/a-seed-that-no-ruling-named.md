# A seed that no ruling named

**Found by.** The model tester `operator`, on real processes.

**How it showed.** In a restored cluster, a server that started on an empty folder never got the releases and users, or settled on
an empty layout, so that releases lacked the restored shapes. Servers from two backups formed one cluster.

**Cause.** The seed counts as judged, so no ruling depends on it. An empty server could apply ruling 1 to an empty register and an
empty trailing copy, and a merge took the register only from a ledger with more rulings.

**Fix.** The seed's id is in the register, and every message between servers carries it. Servers with different ids take nothing
from each other, and only a majority serves. A server with no data takes no items before a checkpoint. A merge takes a seed's
register. A seed has epoch 1, so an empty trailing copy is as useless as one from before a rebase, and is replaced by a peer's.

**Test.** `crates/server/tests/scenarios/restored.rs`.

**Cost.** Up to 11 bytes a message. A restored cluster saves nothing until a majority of its servers have met.

**Rejected.** Making the seed ruling 1, which the consensus group's first head would have had to know. Leaving the seed unjudged
does not tell two backups apart.

**What the first fix missed.** A cluster that 0.2.0 restored has no id and no epoch, and the model tester `heal` showed that one new disk
there still settled from nothing. Nothing stored marks such a cluster. So in every cluster, an empty trailing copy that came to the rulings
by a patch takes over a peer's, unless all are empty: `an_empty_trailing_copy_is_not_given_the_first_rulings_after_a_patch`.
