# A rebuilding that waited for the past

**Found by** the simulator, in 6 seeds of 1,000, which it then excused.

**How it showed.** Most of a site died just after a heal, when the others had its edits only as a patch. Its new servers never took over until the dead returned or somebody rebased. No other change could be made meanwhile, not even a write-off.

**Cause.** The last step waited for the new set to have the edits in the form that settlement needs, and the whole past. That guards servers which are about to be retired. A rebuilding retires none.

**Fix.** Where nobody leaves, the new set needs only to hold the edits. Missing servers are still retired only once their heirs have all.

**Test.** `a_site_is_rebuilt_though_the_others_have_its_last_edits_only_as_a_patch`. The simulator's excuse is gone.

**Cost.** A rebuilt site may take copies while it is still copying releases and history. `loft status` says so.

## Two waits that stay

A layout that has lost five of its nine servers is not mended. The five may be alive together and giving verdicts, so the four cannot go on without them.

A power cut just after a change is cancelled stops verdicts until its dead new servers are started, if need be on empty folders. They are still two of six voters.
With two others they could have ruled, and those two could have gone back without a trace, which the four that start [cannot tell](a-sync-after-an-unseen-rollback.md).

Each has a test that is expected to fail: `a_layout_that_loses_five_of_its_nine_servers_is_mended` and `a_cancelled_change_ends_after_a_power_cut_without_its_dead_new_servers`.

## A third

2 of 3,000 seeds from 1,700,000,000 (437 and 2,679) still waited. In the first, the voters could not hand over, which needs two sites to have every ruling in a form that settlement can use.
One site's trailing copy had passed a ruling that its log lacked, and then stuck in a cut that needed the dead site, so it could write no checkpoint. The other had trimmed that ruling. The second seed looks alike, and also had a doubt about a fork. It was not traced.

My first guess was the slow copying of volumes. Handing over on rulings that are only held would end the wait, but one more lost disk could then lose their order for good.

**Cause.** A hand-over throws the consensus log away, so it must wait until two sites have the rulings in that log. It waited for their whole past, though the rest had left that log long before.

**Fix.** A server that lacks its past works out how many rulings it needs no consensus log for, and from level 7 says so while a hand-over is due. It also fills its own log from the consensus log as far back as its trailing copy's checkpoint, and not only as far as that copy has come.
Retiring a server still takes the whole past.

**Rejected.** Having each voter save the consensus log's rulings as it hands over: the voters that have those entries need not be the ones that count as holding them.

**Test.** `a_site_is_rebuilt_though_only_one_other_can_get_the_past_rulings`, which had been expected to fail. Both seeds had moved before the fix.

**Cost.** One small message with each report, during such a hand-over.
