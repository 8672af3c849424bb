# Deposits behind the steps of a long cut

**The problem.** A site died, and eight people's drags were saved `unseen` elsewhere. A colleague then removed the ties of what they had dragged. After the heal each follower was at 50 in a release, where priority order gives 1,050.
A tester found it with a small disk budget, which stands for an outage beyond the reach. With any budget, the deposits of an outage of over 30 s were overdue, and cost a replay.

The arbiter did hold the cut back. But a long cut is settled in steps, by its batches' times, and a release has the time of the heal. The steps had passed its edits before it was read.

| option | |
|---|---|
| Bound each step by the earliest deposited edit | The obvious fix. Nothing would be settled until the end, so the whole outage would be in memory: 5 million edits for half an hour at the peak |
| Take the edits in at their deposit's batch | Spools do not have those, and are stored and sent. The cut that has a deposit may not have its release or its verdicts |
| Release on a stream of its own, with an early time | A lot holds deposits of many times, and a run has one stream |
| Read every long cut twice | Needs no state, but doubles what every heal reads, some of it across the lines |
| **The ledger notes where late edits are, the cut states that, and those ranges are read first** | Built, at level 8 |

It goes by any edit that is a second earlier than its batch, and not by releases. A copy that still runs sends its deposited edits again at the heal, and the release then leaves them out.
A cut states the ranges only if it has a release. Otherwise a long partition under a flood, in which every edit waits over a second, would have all in memory. Offline work in such a cut is overdue, as before.

**Cuts wait for every deposit,** and not only for one that is about to be released. When a site was refilled or abandoned, cuts could go on before the servers knew that what a deposit rests on was lost.
That holds settlement only while a site or a missing server has yet to answer, when a `sync` waits anyway.

## What went wrong

The first version gave the trailing copy all stragglers before the first step. Every scenario passed, and one seed of 800 recorded a fork where there was none.
A missing server had come back with a writer's earlier edits, in their own old batches. Those and the deposit were all overdue, and a step settles every overdue edit that it has, so the deposit went before the edits that it followed.
Stragglers now wait aside, as bytes, until the batches read are a second past them. The first test for that passed without the fix too, since it looked at live layouts, and only the trailing copy was wrong.

The same fault came back at the raise. A ledger notes stragglers only from level 8, since it cannot store them before. So the first cuts listed a writer's late edits from after the raise, and not those from before, and the
later were settled first: in one seed a check was removed before it was made, and stayed in the trailing copy alone. It looked like a fault of replaced checks, and the first quarter of the search went there. The list must be
complete to be safe, so at the raise, or a merge across it, every unsettled batch counts as having stragglers.

**Tests.** `deposits_are_settled_in_priority_order_after_a_long_outage_however_that_ends`, the one after it, and `a_late_deposit_is_not_settled_before_its_writers_edits_that_come_back`.

**Cost.** The ranges are read twice, and their stragglers are in memory until their turn: deposits are limited to 256 MiB, and offline work only by each copy's own limit. The ledger reads each edit's heading once more. A ledger with stragglers has a third stored form.
