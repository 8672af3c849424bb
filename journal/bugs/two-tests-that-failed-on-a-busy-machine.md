# Two tests that failed on a busy machine, and two seeds

**Found by.** A model that ran `.ci/run` from a fresh clone beside other load, and swept 17,500 seeds. A second model read each change.

| what failed | cause | fix | the second reader |
|---|---|---|---|
| `a_site_is_abandoned_after_the_rest_have_restarted_…` | It did not wait for a restarted server to listen. The refusal then named only the last server to fail, often at the site that was being given up | It waits. The refusal names every server's cause, and the test demands that with none running | Agreed, and asked for that assertion |
| `loft chaos`, under a lasting partition | Cuts spare clients' links. A copy that a stall had sent across the cut saw what its own site lacked, and rightly stayed. The test demanded that it come home | Under a partition, a copy's cluster file lists only its own side. The assertion is unchanged | Refused the first patch, which opened a fresh copy and so left running copies unchecked. This was its proposal |
| seed 1405720263 | The simulator took every catch-up to unmark a newcomer's folder. A missing server on a strange folder stays marked on purpose | The folder stays blank while the server says so, and the rosters have had it as missing | Agreed, and asked that the server's word alone should not excuse it |
| seed 1999220283 | A lone server at its first start waits for another. The excuse counted seats that the plan only adds later | It counts the roster's serving seats, and is tallied | Agreed, and asked for both |
