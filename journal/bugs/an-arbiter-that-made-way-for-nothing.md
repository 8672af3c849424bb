# An arbiter that made way for nothing

**Found by** the model tester `disk`. It was caused by [letting an arbiter make way](a-newcomer-out-of-the-arbiters-reach.md) while a change waits.

**How it showed.** A `replace` waited for a newcomer that had not been started, and only one voter reached the old server. There were ten elections a minute until that voter won, and verdicts waited up to 0.8 s at each.

**Cause.** The arbiter made way if any voter reached more than it did, whether or not the change waited for those servers, and handed over to nobody in particular.

**Fix.** The steward names the servers that it waits for, and how many of them it needs. The arbiter makes way only for a voter that reaches that many, and one that it does not reach itself.
During a change, a voter that reaches less than another stands a second later. It does not abstain, since the other's log may be too short to win.

**Tests.** `an_arbiter_stays_while_a_change_waits_for_something_that_no_other_could_hasten`, and the next.

**Cost.** During a change with some links down, an election takes up to a second longer if the best placed voter cannot win.
