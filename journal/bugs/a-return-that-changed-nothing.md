# A return that changed nothing

**Found by** a model tester. The maker of a release without a site was told, as `sure`, that its return had changed no shape. It had moved a tank into the block, or removed a tie, or had saved a move `unseen`. In a restored cluster such a release never got an outcome.

**Causes.** A shape counted as added only if the whole stored layout lacked it, and as changed only by its attributes. The returning edits were read from that site's batches, but any server may show a deposit. Outcomes were sought only for releases whose batches the register has, which a backup leaves out.

**Fix.** The part is compared before and after: who is in it, their attributes, and their constraints and checks. A deposit among the site's batches makes the outcome list every change, as not `sure`. A restored cluster says that the site is gone, and lists every change.

**Cost.** A deposit has a batch to itself, so that a reader of the log can tell it by its having no edits. One that 0.6.0 saved may share its batch.

**Tests.** `a_return_counts_what_comes_into_a_part_and_what_is_tied_otherwise`, `a_return_is_not_told_from_the_log_if_the_site_took_a_deposit`, `a_restored_cluster_says_that_the_site_which_a_release_lacks_will_not_return`.
