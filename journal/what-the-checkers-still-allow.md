# What the checkers still allow

A review of 0.2.0 listed fifteen ways in which checks excused a failure, as KB67 to KB81. A model that had written none of the checkers read them all again, took out each allowance that might go, and ran seeds.
That found [one fault](a-verdict-that-came-back.md) in the product.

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
| KB76 | `elsewhere`, and copied folders | [Gone](faults-that-were-healed-before-the-judging.md) |
| KB77 | Stalls, thinned histories, unjudged notices | Gone, there too. 13 stays |
| KB78 | The undo test's exemptions | The four that were listed are gone or narrower. **Narrowed** three more: see 14 to 17 |
| KB79 | Planted faults that seeds miss | No excuse, but a limit of the seeds. Most have a scripted test. Not planted again |
| KB80 | Ignored or switched off | The five larger model checks stay out of CI, for their time and memory. Schemathesis is in no test. `loft load` still counts a retired writer's edits apart; the judge's own counters have no such gap |
| KB81 | Never tested | No excuse. There is still no fuzz target for HTTP requests, ID tokens or a client's folder |

## What stays

| | allowance | why |
|--:|---|---|
| 1 | A definition may be misjudged if an identity was claimed again after its first edit had left the past | [Any other shared identity is now judged exactly](an-identity-for-neither.md). The past must have filled its budget between the two |
| 2 | A clone may report `unknown` for its own definition that is gone | Promise 4 says so. It had been allowed of any copy |
| 3 | After a fork, a copy may repeat a colleague's verdict, unchanged | The constraint goes out of sight and comes back, as promise 3 allows. Repeats had not been looked for at all |
| 4 | A layout with both sides' batches is not compared with a rebuild until it is at rest | Promise 2: the second side arrives with the mending |
| 5 | A clone that has met its twin may not show its unsaved edits | They are about to be handed back. It must now show all that it has made and called saved |
| 6 | It may take a loaded edit for unsaved, if its server lacks part of another of its edits, and this one comes after that or changes nothing | It waits for a `sync`, and the marks check the outcome. [The check was wrong without it](two-checks-that-misread-forks.md) |
| 7 | An edit that was handed back need not be saved or judged. One that writes to a shape which was never saved leaves no mark, and must not be called saved | That is what `unconfirmed` says. Without the second, 2 of 3,000 seeds fail |
| 8 | A belated edit takes the last resort, and each edit counts for 1,000 bytes more in its cause | Promise 2. The bytes bound what servers note beside an edit, which the checker cannot see. So a reach that is somewhat too short would pass |
| 9 | While a disk of its site has gone back unseen, a server that is no witness may serve without a saved edit. `sync` is still checked | [No fix is possible](a-sync-after-an-unseen-rollback.md) |
| 10 | Time is not checked if most of a site's clocks have jumped | The promise on clocks |
| 11 | A constraint with an error value need not hold | Promise 2. The reference solver must give the same error |
| 12 | The judge takes either order for an edit that a `belated` notice can be about | Promise 2 |
| 13 | A `sync` may time out at the limit that it was given. A notice that says it is not sure needs no proof of concurrency | Each is what its answer says |
| 14 | A redo may replace again what its gesture replaced, and the undoer need not hear of that twice. A value that their undo wrote back is their own | [What an undo promises](what-an-undo-promises.md). Without the first two, 349 and 10 of 2,660 seeds fail. The author must now hear `overridden`, where either notice did |
| 15 | A number that the undoer's own gesture hit by chance is theirs to take back | It is not the colleague's work. Without it 5 seeds fail. It no longer covers a shape that is gone |
| 16 | False notices are looked for only while the two take turns | A notice about a value that the test does not follow can be true. Scripted tests cover the rest |
| 17 | In the piping test, a pipe that has turned round may be listed, and so may one that it has led through a shape | Both are true. Any problem anywhere had passed |

## Changed tests that were read a second time

| test | judgement |
|---|---|
| `is_waiting` in the simulator | Sound: 6 above. It lets through only edits whose second application changes nothing. 3,000 seeds pass without it, so it is rare |
| `is_chance` in the undo test | Sound, but it was true of a shape with no attributes. That is mended |
| The round trip of exports, at `98f44472` | As strict. It skips a drawing only if the export says that it left a shape out, and a shape has no place. Equal differences in both directions can only be empty |
| Bringing shapes back, at `5ed75bb8` and `90deacb0` | Stricter: four tests that were expected to fail now demand exact results |
| A stored history, at `f8060147` | Stricter. It no longer waits for the recall, and demands that it comes before the server opens |
