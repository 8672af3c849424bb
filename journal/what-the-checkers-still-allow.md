# What the checkers still allow

A review of 0.2.0 listed fifteen ways in which checks excused a failure, as KB67 to KB81. A model that had written none of the checkers read them all again, took out each allowance that might go, and ran seeds.
That found [one fault](bugs/a-verdict-that-came-back.md) in the product.

| | excuse at 0.2.0 | now |
|---|---|---|
| KB67 | Any loss after a fork and a rebase | Gone. A rebase fails the seed |
| KB68 | An edit that takes effect twice | Gone |
| KB69 | Verdicts around forks | **Narrowed.** One shared identity had switched them off for the whole seed. What stays is 1 to 3 below |
| KB70 | Any difference after the first fork | **Narrowed.** A mismatch or a mending now needs both sides in that very layout. The layout at rest is held to the replay. 4 stays |
| KB71 | Clones skip five checks | **Narrowed.** A saved edit owed its mark only if a clone had called it saved. 5 to 7 stay |
| KB72 | Rebases, and the cause of belated edits | Rebases are gone. **Narrowed:** the cause now counts only the edits that had been cut by then. 8 stays |
| KB73 | Faults that were left out | Unseen rollbacks, lasting faults and wrong clocks are in. **Narrowed:** a seed that might roll a disk back had held only witnesses to promise 6. 9 to 11 stay |
| KB74 | Only seeds that pass | Gone. Each failure of a long run has a test |
| KB75 | `--any-overdue` | Gone. 12 stays |
| KB76 | `elsewhere`, and copied folders | [Gone](bugs/faults-that-were-healed-before-the-judging.md) |
| KB77 | Stalls, thinned histories, unjudged notices | Gone, there too. 13 stays |
| KB78 | The undo test's exemptions | The four that were listed are gone or narrower. **Narrowed** three more: see 14 to 17 |
| KB79 | Planted faults that seeds miss | No excuse, but a limit of the seeds. Most have a scripted test. Not planted again |
| KB80 | Ignored or switched off | The five larger model checks stay out of CI, for their time and memory. Schemathesis is in no test. `loft load` still counts a retired writer's edits apart; the judge's own counters have no such gap |
| KB81 | Never tested | No excuse. There is still no fuzz target for HTTP requests, ID tokens or a client's folder |

## What stays

| | allowance | why |
|--:|---|---|
| 1 | A definition may be misjudged if an identity was claimed again after its first edit had left the past | [Any other shared identity is now judged exactly](an-identity-for-neither.md). The past must have filled its budget between the two. None of 1,920 forking seeds needed it, and 228 had a shared identity. That can be between two steps of one long cut, as in seed 2000641079, whose past had no budget. The check then needs the second edit, and not the first, to have been reported as belated |
| 2 | Gone since 0.4.0: a clone could report `unknown` for its own definition that was gone | The record has every rejection |
| 3 | After a fork, a copy may repeat a colleague's verdict, unchanged | The constraint goes out of sight and comes back, as promise 3 allows. Repeats had not been looked for at all |
| 4 | A layout with both sides' batches is not compared with a rebuild until it is at rest | Promise 2: the second side arrives with the mending |
| 5 | A clone that has met its twin may not show its unsaved edits | They are about to be handed back. At every change it must show all that it has made and called saved. That leaves out edits from its folder, since a new run starts from what its server has |
| 6 | It may take a loaded edit for unsaved, if its server lacks part of another of its edits, and this one comes after that or changes nothing | It waits for a `sync`, and the marks check the outcome. [The check was wrong without it](bugs/two-checks-that-misread-forks.md) |
| 7 | An edit that was handed back need not be saved or judged. One that writes to a shape which was never saved leaves no mark, and must not be called saved | That is what `unconfirmed` says. Without the second, 2 of 3,000 seeds fail |
| 8 | A belated edit takes the last resort, and each edit counts for 1,000 bytes more in its cause | Promise 2. The bytes bound what servers note beside an edit, which the checker cannot see. So a reach that is somewhat too short would pass |
| 9 | While a disk of its site has gone back unseen, a server that is no witness may serve without a saved edit. `sync` is still checked | [No fix is possible](bugs/a-sync-after-an-unseen-rollback.md) |
| 10 | Time is not checked if most of a site's clocks have jumped | The promise on clocks |
| 11 | A constraint with an error value need not hold | Promise 2. The reference solver must give the same error |
| 12 | The judge takes either order for an edit that a `belated` notice can be about | Promise 2 |
| 13 | A `sync` may time out at the limit that it was given. A notice that says it is not sure needs no proof of concurrency | Each is what its answer says |
| 14 | A redo may replace again what its gesture replaced, and the undoer need not hear of that twice. A value that their undo wrote back is their own | [What an undo promises](what-an-undo-promises.md). Without the first two, 349 and 10 of 2,660 seeds fail. The author must now hear `overridden`, where either notice did |
| 15 | A number that the undoer's own gesture hit by chance is theirs to take back | It is not the colleague's work. Without it 5 seeds fail. It no longer covers a shape that is gone |
| 16 | False notices are looked for only while the two take turns | A notice about a value that the test does not follow can be true. Scripted tests cover the rest |
| 17 | In the piping test, a pipe that has turned round may be listed, and so may one that it has led through a shape | Both are true. Any problem anywhere had passed |

## Allowances that came with 0.4.0

A model that had written none of them read each, and narrowed what it could.

| | allowance | judgement |
|--:|---|---|
| 18 | In a calm run, an edit may be overdue if a cut that a `sync` asked for passed it | Right, but the server alone said which cuts those were, so one that hurried every cut would have passed. **Narrowed:** each needs a `sync` that a copy sent, and may go no further than a saved edit's time |
| 19 | A write may be called lost although its user's later one, from another copy, was settled first | **It hides a fault,** which is a known issue: the rule says that no order of arrival matters. It was needed in 21 of 1,800 seeds without forks, and 99 of 1,920 with them. **Narrowed:** not while the later write is the attribute's latest. A fix needs each user's last write of each attribute, kept after it is replaced |
| 20 | Inboxes are not checked for the ops of two edits whose priorities overlap | Right: settlement moves one, and the checker does not know which. 5 of 1,920 forking seeds. But it had also skipped any key that was of no saved edit at all, and rejections at a `sync` after any fork. **Narrowed** to those priorities. My first try, those edits' spans, failed at once, on an entry for the edit that had been moved |
| 21 | After a fork, a constraint on a shape that was never saved has no grave | Right. There was nothing to bury |
| 22 | A load is not searched for edits that the copy is about to hand back | Right. `unconfirmed` says that they may be there, and the handing back must have a cause |
| 23 | An edit from the future may vanish from its copy, and from its folder | Right, but one slow server anywhere was enough of a cause. **Narrowed:** a node must have told that copy that it had held the edit for the whole wait |

The allowance for a forker's definition without a verdict is gone, with its test that was expected to fail. At rest no constraint may be pending.

## Changed tests that were read a second time

| test | judgement |
|---|---|
| `is_waiting` in the simulator | Sound: 6 above. It lets through only edits whose second application changes nothing. 3,000 seeds pass without it, so it is rare |
| `is_chance` in the undo test | Sound, but it was true of a shape with no attributes. That is mended |
| The round trip of exports, at `98f44472` | As strict. It skips a drawing only if the export says that it left a shape out, and a shape has no place. Equal differences in both directions can only be empty |
| Bringing shapes back, at `5ed75bb8` and `90deacb0` | Stricter: four tests that were expected to fail now demand exact results |
| A stored history, at `f8060147` | Stricter. It no longer waits for the recall, and demands that it comes before the server opens |
| Five tests of wrong clocks, which had been expected to fail | Weaker than the wish that they stated, and right, since [no rule can meet that](no-edit-from-the-future.md#what-no-rule-can-fix). One bounded nothing during the cut, and now does. The lone server's time came right only because nobody had edited there, so a new test has an edit: all follow its time, the date stays right, and a later edit wins |
| Edits from ahead, in the tests of saving | Stricter. The push that was expected to succeed must now fail, at once or by steps, and through a relay |
| Copies that agree as soon as they have both sides' batches | Dropped, for 4 above. Its successors demand that a clone shows its own saved edit at every step, which is less: other copies still differ until the mending |

## A verdict that was told twice

A forking seed was reported to have told a copy its own verdict twice. It passed on all four commits that I built, so I read the code for ways to do that. A copy guarded against a repeat in
two special cases: an acceptance of this run's own writer, and a rejection once the writer was known to have forked. The one scripted test, made into four (an edit of this run or from the folder,
accepted or rejected), failed in the three other forms. Now a copy tells once any verdict on a definition that it delivers. Whether that was the seed's cause is not known.

## An edit that was called saved while out of sight

Checking clones at every change, in place of one in twenty, failed one forking seed of the next 3,000. A clone had met its twin and reloaded, which took its own unsaved edit out of sight.
The feed then brought that very edit, which its layout skipped as a duplicate and it called saved. It stayed invisible until the mending. Now a copy that is parting from its twin
notes such evidence, and reports it after the reload that ends the parting. Ignoring the evidence would have been simpler, but an edit whose values had been replaced would then be handed back though it is known to be saved.

## Checks that had grown loose

**Overdue edits in a calm run** were compared as totals, so a laptop's excused edit that made its cut paid for another that did not. Now each edit that missed its cut needs its own excuse.
Rulings only count those that missed a step. So that count is compared for each ruling, with the late edits of the cuts that it releases, all of which must then be excused.
I first planted a fault in the arbiter, which gave one cut in eight no grace. Both checks caught it in the same 15 of 30 calm seeds, so it showed nothing, and was dropped. The test instead plants one overdue edit beside an excused one that is in time. The totals passed that. 200 calm seeds pass the narrower check.

**The excuse for an untold write** whose author saw it go covered every settled write that an edit names, even where that name does not count, and any change of its sources. A second reader narrowed it: the edit must not name the write, must not have only rejected definitions, and must take the value away or displace a source of it. It has since [gone with its rule](bugs/equal-writes-gave-a-false-notice.md#the-rule-for-groups-was-taken-out).

**Hidden checks** had been added to what a layout shows, since an answer without a site can have an import under way. A check that stayed hidden then looked right. The model now works out from its own curtains which are hidden, and pictures say so. The test plants a layout that has missed its curtain's verdict.
