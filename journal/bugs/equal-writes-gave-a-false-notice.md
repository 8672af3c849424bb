# Equal writes gave a false notice

**Who found it.** A scenario test. [We had argued](../three-notices-that-were-wrong.md#two-equal-writes) that it could not be helped.

**How it showed.** Ana and Ben both write 1, apart. Cy sees the 1 and writes 2. Ana was told of a loss, and Cy that he had overwritten her.

**The cause.** Only Ben's write was a source, so Cy could name only that.

**Our wrong guess.** Cy's edit is the same whether or not he had Ana's, and we held that she must be told if he had not. But his screen is the same too. He saw her value, and chose to change it.

**The fix.** At level 7, an **echo** of a write gives its attribute the same value, in another writer's first gesture that writes there since. The write is given up when another edit names the echo, or when the echo's writer replaces it in a later gesture. An undo gives nothing up, and nor does a drag that passes through the value. For an overdue write, the annals are read again only if the search for its successors has met its value.

| option | against |
|---|---|
| Any later equal write is an echo | An open loss would close if its winner once set the value back |
| Only the very next write is | An overdue write between the two would change the answer, and two drags that snap to one place would not count |
| Copies remember the covered write, and name it | A copy that opened from a snapshot could not |

**The test.** `neither_of_two_equal_writes_is_lost_to_somebody_who_had_seen_their_value`. Its first case was expected to fail with "a false notice". It replaces a test that demanded the notice.

**The cost.** Two more look-ups for each settled write. A running copy can still show the notice provisionally during a cut.

**Still open.** Two people can bring a rigid group to one place from different ends. Whether two such writes are equal depends on the layout at that moment, so finding it takes a solve after each edit.

**The write from beyond the reach.** We looked again, now that the trailing copy remembers more. That is bounded too, and the bound in the earlier note holds for any bounded memory. It stays a known issue.

**The fix was undone.** Seed 1004 of the plans' check then failed. Ann and Ben each turned a block, apart, and Ben turned it again. His first turn was an echo of hers, so her turn ceased to show and she was not told, though he had never seen it. A silent loss is worse than a false notice. Counting only a third person's change was not tried.

## A second fix

The first failed because it guessed that the author had the earlier write. So the edit must say. It cannot name that write, since the layout has only the later.

| option | against |
|---|---|
| Layouts keep the covered writes | Which are covered depends on the order of arrival, and snapshots of equal layouts must be equal |
| Rulings list them, and layouts keep that list | Covers groups too, but changes rulings, snapshots, patches and digests, and each edit must look through the list |
| Running copies remember them | Not the usual case, a copy that opens the next day. It also adds to every merge |
| Assume that an edit which is on time had all that was settled before it | Not so just after a cut's bound, and the loss would be silent |
| The edit carries its author's vector | Exact, but a hundred bytes, and settlement knows no edit's batch |
| **The edit says how many rulings its author had** | Chosen. A ruling depends on all that it cuts, so this proves what was seen, in two to five bytes |

Settlement notes the ruling that cut each open write. An edit that names a write, or replaces its own, also gives up the earlier equal ones that it had by that proof. The two turns that undid the first fix are told, since Ben had no ruling with Ann's.
An undo or a take-back says nothing, since its author means only their own write to go. Nor do a drag's later steps, unless they name a colleague's write. Only shapes that have had two equal open writes are looked at.

**It cost more than its bytes suggest,** probably since the count changes with every ruling, which defeats the packing of an edit against its writer's last. In the simulator a line of 1 Mbit/s at the peak went from under 200 ms at p99 to 289,
which only the whole test run showed. An edit that writes the same attributes as its copy's last, within 100 ms and with no `sync` between, now says nothing either. Letting a definition end such a streak still failed the test at 0.3 Mbit/s.

**Still open,** each with a test that is expected to fail. Somebody who had both writes, but not yet their ruling, causes the notice: that is a second or two, or as long as a site is cut off. And so does a group that was brought to one place from two ends.

## What is left, and why

We went through the three cases that were left. In each, the settled layout does not show the earlier write and no edit has named it, since it was a source on nobody's copy. So each notice is what the plain rule gives, and what it says of the value is true. It is needless only if the author had that write.

**A colleague who goes on rewriting the value** was two cases.
A script that rewrote one value every 50 ms for seconds was in a streak, and so did not say which rulings it had when it at last changed it. That was a fault, and a streak now ends at a step that changes a value which has stood for over 100 ms. That goes by each attribute, since one may rest while another moves.
A drag has seen only what was there when it began, so a write from meanwhile is lost to its next step whether it is equal or not. That notice is right, and has a test.

**For the other two,** we gave the model of the plain rule values from 1 to 3, so that equal writes are common: three people, six attributes, 14 edits and 20,000 runs. A notice is *needless* if some author had the write and saw its value go by their own edit. A loss is *silent* if nobody did, no edit named it, and it is not told.

| a write is also given up by an edit that | told | needless | silent |
|---|--:|--:|--:|
| (the plain rule) | 36,315 | 1,153 | 0 |
| names a later equal write of its attribute | 34,681 | 612 | 1,093 |
| the same, if a third person made that | 35,914 | 922 | 170 |
| the same, if its author had both | 35,765 | 631 | 28 |
| had it and names any later write, if its value goes there in the settled order | 34,994 | 420 | 588 |
| had every earlier edit, if its value goes there | 35,956 | 794 | 0 |
| had it, and saw its value go | 35,162 | 0 | 0 |

The fourth row is what we have, where a ruling proves that the author had both. In its 28 the value stayed on the author's screen, as when it is written again. The plain rule gives the later write up in just that way.

Two pairs of runs show why the first five rows cannot be mended. In each pair every edit is the same, and the earlier writer must be told in one run alone.

| | nobody need be told | Ana must be |
|---|---|---|
| Ana and Ben write `A.x = 1`. Before any ruling, Cy writes 2 | Cy had both | Cy had only Ben's |
| B is tied to A. Ana writes `A.x = 1`, Ben `B.x = 51`, and both are settled. Dan removes the tie and makes it again. Cy moves B | Cy had neither of Dan's edits, and saw A go | Cy had only the removal, and saw A stay |

`an_edit_is_the_same_whether_or_not_its_author_had_the_earlier_one_unsettled` shows the first on the product's bytes. So no function of today's edits ends either case without a silent loss.

**That is not to say that nothing could do better.** The last two rows are sound, and need edits to say more:

- The last needs copies to know covered writes. For one attribute, that is a comparison in every merged write, and state that a snapshot does not have. For a group, it is a walk of the whole group at each take-over, and a name for every shape of the last move.
- The one before needs proof that the author had every earlier edit near the write. A ruling gives that for a group that has been quiet since, so it could spare the usual case of a group, though not the first case. It needs a record of when each group last changed, and a solve at the edit, and an overdue edit can overturn it. It removes under a third of the needless notices even with perfect proof.

Neither was built. Both put work on every edit to spare one click, after two people have chosen the same micrometre unaware of each other.

## Groups

This rule was [taken out again](#the-rule-for-groups-was-taken-out).

The settled case of a group needed nothing new in an edit. The earlier analysis asked for a solve at each edit, and a record of when each group last changed. Neither is needed if the question is put only for a write that is about to be told as lost.

A cut lists the settled writes that edits displace, with the rulings that their authors had. A fallen write goes with one of those if that author had it too, both attributes have since moved by the same distance, and they are joined by two-ended ties that the author had. The author saw the source's value, so the ties showed the other's.
A tie was had if it is older than one of the two writes, unless it was overdue. So settlement keeps the ruling of each overdue definition. A deletion also gives up what shows on its shape, and now says which rulings its author had even if it names nothing.

| option | against |
|---|---|
| The author walks the group, and names each write whose value shows | Exact, settled or not. But taking over a rigid group costs one number now, and would cost its size |
| Copies note equal writes as they merge them | Two drags that snap to one place differ at every step but the last. So they must note every overwritten write, and carry that in snapshots |
| Compare distances alone | A tie that the author lacked makes the loss silent. Three tests have such runs |
| **Distances, and then a walk over ties that were had** | Chosen. An edit costs settlement one entry in a list for each settled source, and only a coincidence costs a walk |

The checkers do not repeat this rule. They excuse an untold write only if the author's own layout showed its value, and the edit took it away or took over from its source.
A new workload has four shapes, three places and many ties. In 5,000 seeds, 409 writes were spared so, and none was lost in silence.

Its seed 561 found an older false notice. A cut judges a name by the keeps that it has, and a replay overrules that. But a replay for overdue writes alone judged no names, on the grounds that writes only displace more. That is just what makes a name count after all. It now judges them if its cut has found one in vain.

**Still open.** A tie between the two that has been removed, made again or made later, or that scales or adds. And both cases before their ruling.
For that an edit must carry its author's vector, and settlement must know each write's batch. By estimate that is 40 bytes or more for nine streams, which is more than a small edit. It could be left out only if the author knew that nothing unsettled lay beneath, and a copy knows neither the last cut's bound nor what a snapshot has covered.
It was not built. This is a matter of cost, and no proof that it cannot be done.

## Naming them only when they are there

The case is rare, so an edit might name such writes only then. That needs the author to tell the case from an ordinary one, and a layout does not hold enough for that. This is from reading the code: nothing below was built or timed.

- **One attribute.** A layout keeps one write of it. With Ana's beneath Ben's, or with another edit of hers in its place, Cy's shapes are the same.
- **A group.** Ana's write is there, shows, and is no source. But so is every write that a tie took over without moving it, and every follower in a moved selection. Those have been named already, which a layout does not record. Naming all that look so would make ordinary edits as large as their groups.

What is missing is the set of writes that are no sources, and that no edit has named. It is all but empty unless people have worked apart.

| who keeps that set | covers | needs |
|---|---|---|
| Settlement, which has it, and sends it with rulings | Every settled case, with any ties | A place in snapshots and patches, and a way for an edit to find the members near it |
| Each copy, as it merges | One attribute before its ruling | A note of each write that is covered unnamed, in single and bulk merges, and in patches |
| A bit on each write, set by its name | Groups before their ruling | A new snapshot, and a walk of the group at each take-over |

No row closes the issue alone, and none is impossible. Ties that scale and add now each have a test that is expected to fail.

## A write that was its own companion

The rule for groups made a true loss silent. A named write is listed as displaced before settlement judges the name. If the name did not count, and the value went later in the same cut, the write matched itself: it had moved as far, and was joined to itself.
The checkers' new excuse covered just that. Once it was narrowed, seed 1001000007 failed within 400. A write that is watched again now takes none along, and goes with none. `a_write_whose_name_did_not_count_is_lost_to_the_next_edit_of_its_cut` failed without that.

## A ruling does not prove a twin

In seed 3000500010 two edits had one number. A copy had the ruling that cut them, but not the second edit, and deleted a shape which that had moved. The move was given up unseen.
Seed 2000003430 was the same. The first fix doubted only the edit that settlement met second, but a copy may have skipped either.
Once settlement finds a fork, no ruling vouches for any of that writer's open writes. That is soon enough: whoever had the other side has dated their edit after it.

## Nor all that it has cut

Two more seeds had a write deleted in silence by somebody who had never seen it. Both needed only honest clients.

| seed | cause | fix |
|---|---|---|
| 2000003079 | A write that was cut at level 7 counted as cut by ruling 0, which everybody has. But a copy can be told of level 8 before it has the last cut of level 7 | Such writes count as cut by the ruling before the first cut of level 8. A checkpoint of level 7 cannot hold the true number |
| 2452200225 | The deleter had the cut, but its corrections come in a later ruling. A second removal's keep still hid the write there | A deletion names every source that its author saw. So it no longer gives up one that is a source in the settled layout |

All three fixes err towards a needless notice, of the kind that level 7 always gave.

## The rule for groups was taken out

Seeds 100000015 and 300000393 had the same kind of cause as the last. In each, somebody deleted a shape after the ruling that had cut a colleague's move of it. The move showed in the settled layout, so it was given up. But the deleter had another value before them.

| seed | the move | the deleter saw | why |
|---|--:|--:|---|
| 100000015 | 473.349 | -892.950 | A removal carried a keep for a tie that had been rejected. Only a later ruling took that keep away |
| 300000393 | 139.189 | 127.979 | The copy had the ruling that cut the move, and not yet the one that released the cut with its corrections |

**The wrong guess** was that whoever has a write's ruling sees what settlement sees. A ruling proves that they had the write. Their screen also depends on unsettled edits that they had or lacked, and on corrections that were still to come.
The rule for companions rests on the same guess, since it reads ties and distances from the settled layout. The rule for one attribute does not: it compares two writes, and reads no layout.

| option | against |
|---|---|
| Give up only what is no source, as for seed 2452200225 | One more patch for the same guess. A keep can hide a write that is no source just as well |
| Take out the rule for deletions alone | No seed of these two blames companions, but we have no argument that they are sound |
| **Take out both** | Chosen. The needless notice for groups is a known issue again, with tests that are expected to fail |

The checkers' excuse for a write that was seen to go went with them, so they are as strict as before the rule. The workload of groups stays, and so does the fix for its seed 561.
`a_write_is_lost_to_a_deleter_who_saw_the_keep_of_a_rejected_tie_in_its_place` and `so_it_is_if_they_lacked_an_edit_by_which_it_shows_after_all` both failed with the rule as it first was.

A sound rule must have the author name the write, since only the author knows what showed.
