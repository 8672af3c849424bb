# A reading of the tests that changed for level 8

A model that wrote none of these changes read them, from `5b66cad1` to `ed444f82`. It asked three things: is each changed test as strict as it was, did a promise get weaker, and can 0.5.0 and 0.6.0 settle one log differently?
**It is from reading.** Only three scripts of `tests/faults/open` were run: two no longer showed their bugs, and were deleted.

## Tests that became weaker

| test | what it no longer holds | why it matters |
|---|---|---|
| `an_upgrade_ends_the_pins…`, deleted with level 6 | That a node ends a pin whose tie is gone, and does not while the layout is archived | The code stays, in `Live::sweep`, and the same guard now also holds back a mending. No test reached it. `api/tests/api/sweeping.rs` has since been added |
| `at_level_6_a_busy_partition…`, deleted | That a cut of level 6 drops the same steps as 0.4.0 did | That branch stays for old logs, and no test makes a `ReplacedTooMuch` |
| The simulator's inbox rule | Either answer passes for an equal write that was displaced (`is_displaced_echo`), for a name in a moved edit that had a verdict (`is_in_doubt`), and for a line that level 7 began | A false notice of the first kind is caught only by the scripts in `settlement/tests/lost.rs`. The second is a known issue. The old excuse for moved edits went one way only |
| The same, for two mendings | An entry may be hidden if it is a mending's rejected tie, or the renaming of any id that a mending gave | That is wider than the product's rule. `a_new_shape_that_loses_its_id_to_a_mending_is_still_told_of` covers the difference |
| The same, for an equation that a freeze kept out | It may be hidden while a constraint with the same text is in force | The product's rule, and it has a script |
| `nothing_overdue` | With a window of up to 1,000 bytes, it excuses each edit whose batch came after the grace period | Narrow, and fair. But it was changed for a seed that failed |
| `check_caught_up` | A server that once served beside a rolled-back disk stays excused for that run, until it is a witness | The same. It matches the limit in the promises |
| `planted.rs` | A seed that catches the fault and also fails without it is now passed over, where it failed the test | The reason was tolerated kinds, and none is left. Put it back |
| `the_fixed_seeds…` | `>=` in place of `==` on the count of exact checks | The same reason, and harmless |
| Seeds 2500006649, 2750001006, 2999200780 | They have no script | The first two were false alarms. The third leaves a refusal with no test |
| `cutting.rs` | Its ruler now reads the product's `sits_on` and `start_on`, to excuse a crossing pipe | It is less independent of what it judges |

## Tests that are as strict

- **The dice.** No range, chance, limit or count of seeds changed, though every seed is now another run. No kind of violation is tolerated. Each script that [the table](dice-of-their-own.md#the-seeds-that-were-pinned) names exists.
  Of the seven seeds that had to fail, five have scripts for their causes. 300133311 was the checker's fault, and 300133254 needed level 6. 2300131773, which was never pinned, was not traced.
- **The plain rule for lost work** moved to `model::losses` whole, but for lines, where it follows level 8. It now shares `returned_shapes` and `writers_of_person` with the product.
- **`the_last_sites_backup…`** rightly wants 0 and 50: a thaw without a verdict holds the write, so its author never saw 7. It now asserts `unseen` for each edit, and a new shape shows that nothing goes live early.
- **`an-edit-from-beyond-the-reach…`** changed only its name and its words. A full disk has its own passing scenario.
- **Copy transcripts** ignore a depositor's dial. They ran at level 6, which made none, so they hold what they held. They say nothing of how a deposit and a failover interleave.
- **`activity/tests/replay.rs`** keeps its seeds, adds as many with mixed types, and checks the new order by last edits against a rewind.
- **`a_take_back_asks_before…shared`** runs at level 7, where the move is still shared. At level 8 it is divided, and the test that had to fail passes.
- **`a_shape_that_an_older_freeze…`** is new since 0.5.0. It clears the rejection to play an arbiter of 0.5.0, with the same assertions. Another test has the rejection.
- **Undo.** `giving_way.rs` tested a rule that was withdrawn, and so did the checks that an undo stands and leaves no trace. The same 1,000 seeds still must make nothing up, lose nothing untold and rest alike in any order, now with 4792. Level 7's rule is pinned by samples of 0.5.0's cuts.
- **`stored_plant.rs`** excuses only `twin` problems on `steel~text`. Its sample has not changed.
- **Signing out** went from an expected miss to a pass, and checks the other tab before and after a reload.
- **Piping, slopes and types** have new expected values where the rule changed, and the changelog says so. Undo's comparison leaves out ranks, and compares the order that they give.

## The promises

Promise 2 lost its exception, and is stronger. Every line of 0.5.0's known issues is fixed with a test, or is stated in the README, the waits, the promises, the manual or the changelog. Each line of the README has a test that is expected to fail, but for one that it marks: an untraced run in which a clone's folder lost sight of its deposits.
Two wrong answers left the README though they still show: a saved edit that is handed back after a tab's crash (in the editor's manual), and one slow clock of five (now a limit in the promises, which makes those read weaker).
A small import at two sites still makes its shapes twice, and that is now a problem on the list. Its script still fails.
A step of over 256 MiB is read only if an administrator asks. Its test now wants that, where it wanted the step read unasked.
Three fresh seeds of `4e3ed7ed` or soon after failed, and were not traced: 2000310155 and 2300310520, in which a copy lacks its own saved edits, and 2200310455, in which a `sync` does not end.

| said to have no fix | do I agree? |
|---|---|
| Bad memory, a lone server's old folder, a rollback with no trace, a revoked token in a cut, eviction, history from before 0.3.0 | **Yes.** The fact is nowhere to be had |
| Seven servers after a power cut | **Under this protocol,** as the text says |
| Sign-out at a host that is down | **No.** That page cannot be reached, but the cluster can be told. If a pasted token were exchanged for a browser's own, signing out could end those and spare scripts. It also has no test now |
| A provider that gives no refresh token | **In part.** It cannot be asked in the background. Sending the browser past it again would shorten the 12 hours, to any length |
| A false notice from beyond the reach | **Only for a bounded past.** Each person's last write of each attribute would settle it, and `Lines` keeps just that for returned shapes |
| A shape that rests wrongly after an edit from beyond the reach | **Yes,** for a finite disk. It is rightly still a known issue |
| History that went with a site's disks, after a patch | **No.** A patch could wait for its edits, or bring them. It is a cost |
| An unaware deletion of a frozen shape | **No.** The edit cannot wait, but settlement could void it. It is a choice, and the owner is told |

## Levels

I found nothing that makes the live layouts of 0.5.0 and 0.6.0 differ. Every new op, message, row and stored form is gated, by the author's level or by the cut's.

These are not gated, and are safe:

| change | why |
|---|---|
| The arbiter rejects two freezes that disagree on a deleted shape, and holds a cut for any deposit | Its ruling carries the result |
| A trace finds a definition that ended before its verdict | Settlement applies definitions as accepted, so it has none such, unless a seed brought one |
| A remembered lost write counts as 96 bytes | That is the size that it had on 64-bit machines |
| An edit that a cut's steps bring late is no sign of a fork | The list of forked writers is no part of the settled state |
| Overdue writes are listed by writer | At level 7 the earliest still decides |
| A request for a spool names fewer streams | The supplier expands neither vector |

This reading missed a fault at the raise itself, which seed 3771 showed: batches from before it were not counted among a cut's stragglers. It is fixed.

Two gaps remain while a cluster is at level 7:

- **A branch's view does not know the level.** So a step can change an attribute's type. A program of 0.5.0 cannot lay that step, and shows the branch without it. One of 0.6.0 cannot publish it until the level is raised. A copy's step could have `hypot` too, which is now refused. Since then a copy lays its view at the level that it knows, and afresh when that rises.
- **Servers must agree on a release's count of problems.** 0.6.0 lists more kinds, so such a layout's release is refused as `mismatch` while any server runs 0.5.0. The last upgrade had the same fault. Leaving the count out of what is compared would end it from the next one on.

## The inbox rule, afterwards

| it accepted either answer for | now |
|---|---|
| An equal write that was displaced | It must not be told if it fell to the very edit that alone named or replaced the later write, with the earlier one's ruling. Where several edits touch the later write, the answer depends on which cut brought each, and either still passes |
| A mending's rejected tie, or an id that a mending gave | A tie may be hidden only if a freeze kept it out, and either a shape that came with it is not the frozen one or those shapes are tied anyway. A renaming may be only if both things are of the same lines |
| A name in a moved edit that had a verdict | The same as before. The product's answer depends on when the twin came, which is a known issue with its own test |
| A line that level 7 began | The same as before. What level 7 recorded depends on the order of arrival, and cannot change. An exact rule would be a second copy of that code |
