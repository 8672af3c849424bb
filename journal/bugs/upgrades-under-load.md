# Upgrades under load

**Found by** a model tester: 1 of 82 random upgrades from 0.2.0 under load ended with live layouts being mended. Neither its script nor its folders were at hand.

**What was tried.** About 300 more upgrades on real processes, with three or nine servers, generated traffic or dense random edits of a few shapes, laptops, cuts, kills, and disk budgets from 1 MiB.
None had a layout mended, or digests that differed. The cause is unknown, so there is no test.

**What they found.** With a budget of 1 MiB, 0.2.0 often trims logs that settlement needs, and the upgraded cluster then waits for `loft cluster rebase`, as the changelog says. `loft status` says so. But `loft up`
said only that a server had yet to copy the stored past, and waited for ever.

**Fix.** `loft up` and `loft cluster wait` also say what a server waits for.

**Test.** `no_problem_of_a_server_hides_another`.
