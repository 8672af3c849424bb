# An old seed before the first ruling

**Found by** the model tester `ops`.

**How it showed.** 0.2.0 restored a standby's folders, 0.3.0 first started them, and one folder was empty. That server settled on an empty layout for good, and releases were refused.

**Cause.** A seed from 0.2.0 has no origin or epoch. The rule that stood in for those knew only of a server that had come to the rulings by a patch. This one merged the seed before there was any ruling.

**Fix.** Before the first ruling, only a seed has anything judged. A server that merges such a patch takes over a peer's trailing copy. It makes no checkpoint until then, so that a restart finds the patch in its log again.

**Rejected.** Giving old seeds an origin when they are opened: a server that has since had a ruling cannot tell that it had one, and the two would refuse each other. Suspecting every patch: after a partition in a young
cluster, each side could wait for the other's trailing copy.

**Test.** `nor_is_it_after_a_seed_of_an_earlier_release_even_if_it_restarts`, on checkpoints that 0.2.0 wrote.
