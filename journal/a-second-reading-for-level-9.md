# A second reading of the tests that changed for level 9

A model that wrote none of the changes read `d416f617..3e61b8a4`. It built and ran nothing, so no tightening below has been tried.

## Not as strict

| test | was the old one wrong? | what now gets through | smallest tightening |
|---|---|---|---|
| `relating_together.rs`, `together_…` | **No.** It showed a real difference. In the seconds before a server's repair, an export has a constraint whose relation has gone, and an import makes that an ordinary one for good | The round trip through a file now comes only after the repairs, so no state before them is checked | Check before the repairs too, whenever there is no stray constraint. For the rest, fix the export, or add an expected failure and a known issue |
| The simulator's `nothing_overdue` | Out of date: a full cut passes edits on purpose | A `sync`'s cuts are checked for their number and their bound. Full cuts are checked for neither, so the server's word excuses any edit. A `sync`'s cut is also called full if both were asked for, and escapes its checks | Put `full_cuts_us` through the `too_far` check. Allow no full cut in a run that attempts no release. Record the replays as a cost |
| `loft chaos`, `belated` problems | Out of date: late laptops now rightly cause them | Any `belated` problem is accepted, even if no edit was belated. Duels are still judged, and other problems still fail the run | Record each acceptance, and have the judge demand a notice of belated edits in that run, unless other load shares the cluster |
| `past/answers.rs` | No. The product changed on purpose | **Stored values, exports and releases are not excused.** Two live spool names and the list's order are. Both spools are in frozen blocks, so the upgrade notes must say that frozen spools can be renamed. But the digest may gain cuts before the level is raised too, and either name of a spool passes | Demand the exact digest until the level is raised. Put the new names into the old answer, and not the reverse, so that they are demanded |
| `waiting.rs`, `nor_when_its_server_restarts_…` | Yes: a start's checkpoints are over a quarter of a packed log | The start may add 1,000 bytes, which is more than before. The drags are regular and pack well, and nothing shows that the backlog would pass that limit | Drag to values that do not pack, and demand that a server with room has grown by several times the allowance |
| `missing.rs`, `either_one_brings_back_…` | No | It moved to level 9. The rule for a closed site at level 8 still runs during an upgrade | Run it at both levels |

## As strict

| test | why |
|---|---|
| `forks.rs` | The old one was wrong: a real copy reloads and asks again. Endless "reload first" still fails, and so do over four reloads |
| `waiting.rs`, `a_site_is_waited_for_…` | The packed log no longer passed the budget. More edits restore that, and the assertions are the same |
| `room.rs` | The old one demanded level 7's stall. The new one shows that the past was too large, and that all of it arrives with no edit |
| `members.rs` | The old fault missed the message that now carries volumes. The assertions are the same |
| `relating_together.rs`, `alone_…` | It forbids all that the old one did, and stray constraints too. It excuses any bound that lacks its limit, which the old one never looked for. Better: excuse that only once `has_lost_a_tie` |
| `stored_shop.rs`, 1000 became 998 | No note gives the reason, but it is right. The sample's script stops at the next `saved`, which need not be the last edit's, and 0.6.0's own export has 998 |
| `upgrade_client.py` | It now starts from 0.6.0, and compares digests too. It no longer shows a real old client becoming the new program; `levels.rs` does that with this program at two levels |
| The simulator's blank folder and lone server; `loft chaos` under a partition | They do what their first reader asked |
| Tests of level 7's gates | They went with that code |
| Sign-ins, hidden layers, spools, recuts | They follow intended changes. Two in `fabrication.rs` match only "where it was frozen at", and should name the lengths |

## What was done about it

- `relating_together.rs` has an expected failure for the file from before a repair, and the README a known issue.
- Full cuts go through the check of their bound. Their number is still unchecked.
- `missing.rs` runs at both levels.
- `answers.rs` demands the exact digest until the level is raised, and the new names of the two spools. The restart in `waiting.rs` has a backlog that does not pack, and is over four times the allowance.
- Three more were found afterwards, and restored: the shuffle of ages in `shop_seeds.rs`, which now is an expected failure; the tighter count in `stars.rs`, at the thresholds that ship; and the problem after a move along 0.5.0's piping.
- `loft chaos` has not been tightened.

## The changes to lists, freezes and relations

Another model, which wrote none of them, read the tests that changed after `65e5582a` for those. It ran both tightenings.

| test | was the old one wrong? | as strict? |
|---|---|---|
| `fabrication.rs`, `a_list_is_read_as_people_save_it` | Yes: it demanded that a stock of `6,000` be refused | Yes. One that does read two ways is still refused, and `specifications.rs` demands the value of the other |
| `recuts.rs`, `a_header_that_loses_its_branch_…` | Yes: the frozen spool did change | **It was not.** With a field weld at 300 the shared spool showed the flip, so the way that a branch points could have left the digest unnoticed. The weld is now at the tee |
| `recuts.rs`, `a_pipe_beyond_a_straight_joint_…` | An expected failure | Yes: the same body must now pass |
| `relating_together.rs`, `together_…` | Out of date: a relation is now rejected whole | **It was not.** Any number could go, if told. 102 of 703 do, and it now demands under a fifth. One that is typed twice is still excused by either's rejection |
| `relations_last.rs`, `a_root_is_not_rounded_…` | An expected failure | **Only for what is typed.** Its own case, a layout file, still gives 14,140, and that is now demanded, since stored formulas keep their values. So a file that is written by hand stays an open bug |
| `relations_last.rs`, turns and making room | Expected failures | Stricter: four orders, bounds, and relations from level 8 |
| `yard.rs` | Out of date: a real server reloads from `live_checkpoint` | Yes. But no test has a server that lacks what only that keeps, as after a patch, and that bug is open |
| The deleted scripts of open bugs, and their kits | Their bugs are fixed | Nearly. Those for lists, drawings and the PCF became tests in one process. That for two revisions at once checks the rows, and no test checks that the earlier's importer is told. On two sites that were cut apart, they were |

## The simulator's checks, beside slices

A model that wrote neither check read both changes.

| check | finding |
|---|---|
| `order::causal` no longer wants a fork's contested sides of a copy that is between slices | Accepted. It excuses only forged edits whose number the copy has, or that have a saved rival, and only while something passes. The copy's vector counted those as held before |
| `Activity` takes the `distance` of any change that others interrupted, and not only of a gesture | The check was wrong, at seeds 317, 1304, 1828 and 1890. An edit whose verdict is settled later has two steps too, and `distance` is what a take-back uses. The sum must still be exact |

Nobody has read the wider generator of `authoring/tests/pastes` a second time. Its limits are as they were.
