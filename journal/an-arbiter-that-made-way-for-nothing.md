# An arbiter that made way for nothing

**Found by** the model tester `disk`. **Still open,** and caused by letting an arbiter make way while a change waits.

**How it shows.** A `replace` waits for a newcomer that has not been started, and only one voter reaches the old server. There are ten elections a minute until that voter wins, and verdicts wait up to 0.8 s at each. Nothing is lost.

**Cause.** The arbiter makes way if any voter reaches more than it does, whether or not the change waits for those servers, and hands over to nobody in particular.

**What to try.** Have the steward name the servers that it waits for, count only those, and have the other outreached voters abstain. Without making way, `replace` hung until the heal, which was worse.

**Test.** `an_arbiter_stays_while_a_change_waits_for_something_that_no_other_could_hasten` is expected to fail.
