# A frozen spool changed with no problem

**Found by** a model, by reading, and then repeated with 0.6.0 and an upgrade.

**How it showed.** The first pipe of a frozen Z had been deleted and restored under 0.6.0. At the upgrade it regained its first age. The field weld went to the other elbow, a spool of 2,922 mm became one of 5,076, and an elbow went to another block's bill. There was no problem. Nor was there when a pipe beyond a straight joint was lengthened, or a script made a neighbour anew. And a change of `outside` listed no spool to make again.

**Cause.** A freeze kept each pipe's cutting. That has neither who is billed for a shared fitting, nor the field welds that a spool's length causes.

**Fix.** The cutting's digest has the owner and the outside diameter. A pipe at a freeze's border also keeps the spools that it shares with a pipe beyond. Those within follow from what is kept, since welds go to the shop in an order that only ages break ties in. When an older freeze is given its cuts, its spools are made by both rules, and a pipe whose spools differ stays a `recut`.

| weighed | |
|---|---|
| Every frozen pipe keeps its spools | The search goes pipe by pipe, and would cut a whole line for each |
| The border pipe keeps its neighbour's cutting | It misses the pipe after that, and objects to changes behind a field weld |
| A freeze's border is always a field weld | Freezing would change the papers that it is meant to keep |

**Tests.** `a_field_weld_or_an_elbow_that_moves_with_the_upgrade_is_a_recut` and the three before and after it; `a_frozen_pipe_whose_spool_differs_is_a_problem`, on seeds; `a_spool_of_another_outside_diameter_is_made_again`.

**Cost.** Each border pipe cuts up to about 64 pipes in a search. A change from further away is missed, which takes a spool of that many pipes, or a chain of welds that tie.
