# What a server showed as it stopped serving

**Found by** the simulator, in seed 1730000138.

**How it showed.** A copy at a server that was being retired could not save at the new one until its cut-off site was joined again.

**Cause.** A server that does not serve [shows items that its site lacks](copies-that-had-seen-too-much.md), since it has no copies. But it sends them away only at its next tick, so they got all that it had been holding back.
The first guess, that the overlap let it show too much, was wrong. No change of servers is needed: one that lost touch with its neighbours did the same.

**Fix.** It holds such items back until its last copy has gone.

**Tests.** `a_server_that_is_retired_shows_its_copies_nothing_that_its_heir_lacks`, and the next. **Cost:** none.
