# An old cut by a new rule

**Found by** a model that tested the upgrade from 0.2.0.

**How it showed.** A deletion that 0.2.0 had settled left `B.x` at 9100. After the upgrade, copies had 9100 and a release had 150. If only some servers had
a checkpoint from after the deletion, their settled layouts differed for good.

**Cause.** A trailing copy works through the cuts since its checkpoint at each start. It did so with
[the new order of removals](a-deletion-that-let-a-definition-in.md), while the rulings held the corrections of the old one.

**Fix.** A cut states its order. One that an earlier release stored reads as the old order, and new ones are stored as a further case of format 6.

**Tests.** `a_cut_that_an_earlier_release_stored_removes_the_oldest_first`, and `nor_does_one_that_a_deletion_takes_unseen`, which settles by both orders.

**Cost.** The old order stays in the code. An overdue edit that reopens such a deletion after the upgrade has it settled the new way. That is a
correction like any other, which every server and copy gets.
