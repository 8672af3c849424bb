# What a hurried cut keeps

**The problem.** A `sync` has the arbiter [cut ahead of the marks](a-record-that-travels-with-settlement.md#sync). What is on its way then is overdue, and a replay puts that right. But the same cut dropped volumes to meet the budget.
With a budget under twice the checkpoints it dropped them all, so an online removal was belated: B followed a drag to 1,000, where priority order leaves it at 0. Any budget allows that, if one cut is larger than the retention.

| option | result |
|---|---|
| Hurry no cut while the reach is short | Nothing says what is short. One import can be larger than any retention, and a chapter's size is not known before it is made |
| A hurried cut drops nothing | It needs no new form. But under steady syncs every cut is hurried, and so can the cut of a heal be, which then fills a small disk |
| Always keep the last half minute | A timer would decide results, since a site can be cut off for longer. And a layout at rest would stay over its budget |
| **Each cut states the earliest time that an edit on its way can have, and keeps the past back to that** | Built. That time is the marks', by which a cut that is not hurried goes anyway. So hurrying changes no result, under any budget |

Three things followed.

- **Steps drop volumes too.** The cut that brings the passed edit can take steps before it reads that batch. So a step keeps the past back to the bound that it asked for, which is a grace period behind its batches. An overdue edit held its volumes already.
- **A layout at rest must get back under its budget.** Once the marks have reached the newest edit and the past is over the retention, the arbiter makes an empty cut. It goes by the sizes, and remembers nothing, so a new arbiter does it too.
- **A cut of overdue edits alone passes the marks by a microsecond.** Keeping the past for that would keep all of a laptop's backlog in a quiet cluster. An edit has that very time only while the cluster's time is behind its newest edit, so only then is it kept.
  That goes by the arbiter's time. A site that is cut off within seconds of a push of the time could still stamp that microsecond, and be belated if no past is kept. This is from reasoning, and I did not build the case.

Level 7 has no place for the time, so there no cut is hurried, and a `sync` waits out the grace period.

**Cost.** For about a second after a `sync`, servers keep up to a second's edits past the budget, and a volume around them. While a site is cut off they keep that until the heal.

**Left.** An edit that takes longer than the grace period to reach any server is overdue under any rule, and needs a reach.

**Tests.** `a_cut_that_a_sync_has_asked_for_keeps_the_past_that_an_edit_on_its_way_needs`, and the three after it.
