# A forker's definition without a verdict

**Found by** the simulator, at seed 2771005503. **Still open:** there was no time to have a fix checked, and none was tried. The seed fails at `f1900709` too.

**How it shows.** A modified client forks, with four edits on one side and two on the other. Its fifth edit defines a lock. No ruling is made for ten seconds, and the fork is mended after the first.
At rest the lock is in the layout, no copy has had a verdict on it, and it is pending or does not fit.

**Cause.** Not traced. My guess is that the arbiter's layout lacked that edit when it ruled, and that the mending brought it in behind the ruling that should have judged it.

**Test.** `a_definition_that_a_client_makes_after_its_fork_gets_a_verdict` is expected to fail. It rests on its seed, so a change of the protocol may need a new one.
