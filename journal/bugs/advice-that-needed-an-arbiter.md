# Advice that needed an arbiter

**Found by** the model tester `t-room`.

**How it showed.** With a server dead and being replaced, all the others were killed and started again. No arbiter was elected until the dead one was started on an empty folder, as
[the rule for rejoining](../../docs/consensus.md#lost-and-older-disks) demands. But `loft status` at its neighbours also advised replacing it, which needs an arbiter.

**Cause.** That advice was left out only at servers that could not vote yet. Its neighbours could.

**Fix.** A server advises a replacement only while it or a peer knows an arbiter. The wait itself stays: it keeps a forgotten vote from being cast twice.

**Test.** `a_restarted_server_advises_a_replacement_only_while_there_is_an_arbiter_to_make_it`. **Cost:** none.
