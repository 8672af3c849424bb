# A third reading of the changed tests

A model wrote this, and none of the changes. It read each existing test, simulator check, model and fault script that changed from 0c3d9e95 to 77a7c311, and in the
commits on types, releases and imports that were then about to land. It also read the changes to the manual, the README and the journal. **It ran nothing.**

No range of seeds was cut, no time limit raised, and no workload shrunk. Five checks allow more than they did. One new test demands a wrong name.

## Out of step

- The history `rejected-freeze` was still expected to fail, and was still in the README, though `a_rejected_freeze_gives_up_nothing_of_its_owners` shows the same steps fixed. The plans' check exits with 1 if an expected failure passes.
- The changelog still said that the tab restores a value which an undo ran over. That code is deleted.

## Eased

| check | what it now allows | judgement |
|---|---|---|
| `nothing_overdue` | Twice as many hurried cuts as syncs, after seed 1492 had 72 for 69 | **A limit was eased for a fault of the system**, which [the journal](the-simulator-at-level-7.md) calls unfixed. It costs only rulings. It has no expected failure or README line |
| `was_complete` | For work that any edit names, only a `sync` that had every edit of the whole run must have its entry | Wider than its reason, which is an overdue edit. But such work had no entries before. Seed 1720000141 passes by it, untraced |
| `check_that_running_copies_save` | No saving at a cut-off site that knows only level 6 | Sound. Deposits need level 7, and the old simulator told copies a level that no server had |
| the rule for lost work, in the simulator and the convergence runs | Either answer for a write that a cut once spared. Provisional notices go uncompared for named and echoed writes | Mostly the price of a rule that tells more. The excuse for seed 2000003533 covers every edit that had to move, not only one with a rejected constraint. The old rule was silent there too |
| `slope-keeps-length` | Anything, once a slope has been turned | Sound. The older seeds have no turns |

The seed 2000003413 is back in its range, but every seed has moved, so only `edits_that_were_saved_unseen_show_though_…` shows that fix.

## A wrong result that is demanded

`a_rule_from_somebody_who_had_not_heard_of_a_text_keeps_its_number_…` expects "Ana's A.steel 316L to Cy". Cy only wrote the 316 that Ana knowingly replaced. It is Ben's rule that beats her text.

## Stricter, or as strict

- No lost history is excused. An unasked take-back must equal a replay, where one in 25 could differ. The simulator runs level 7, and its last wait demands more within the same time.
- Four tests of a repeated import, the upgrade of a resting layout, and the test of two equal writes had demanded a bug. They now demand the right result.
- The tests of a cursor after a restore demand 410, and then all that they did.
- `Tag` became `Lid`, `discard` got `--yes`, and a column that keeps its type got a check. Each follows a documented change, and the case that left has a test of its own.
- The deleted tests of giving way have all their step sequences in `giving_way.rs`.

## Lines that left the known issues

Each has a test that asserts its result. These go less far than the line did:

- **Undo.** Only values give way, only on the live layout, and only once settled. An undo that deletes or defines still reverts a colleague's work. No model or simulated run makes an undo that gives way, and no test has the activity, a take-back or the history over one.
- **A frozen shape's input.** The old test's removal had not heard of the freeze. That case now passes by a `Loosen` that the test makes itself. Nothing tests that a node makes it.
- **A follower at 0.** The deleted script read the follower. Its successor reads only the rejection.
- **An import whose site dies** still waits if its last edit has been made.
- **A second table** is still read as rows if none of its headings is known.
- **Discarding a colleague's branch** asks, and is still open to any editor.
- **A release among drags** is not refused, and can wait for ever.

## Weaker words in the manual

- Promise 2 has an exception to priority order, for an undo. It is the fix itself, but the serial model cannot check it.
- Lost work was "a function of the set of edits", whatever the clocks or the order of arrival. Now the order can add a notice, and nothing is said of clocks.
- A value that an undo ran over came back when the tab heard of it. Now it waits for settlement, and so for the end of a cut.
- A release's wait had a bound of 60 s, and has none.
- A check needed no verdict, and can now be rejected. Every cursor from before a restore is refused. Both are recorded costs of fixes.

## Admitted, and not in the README

None has a test that is expected to fail.

- The rest of the undo, the import and the second table, above, and the repeated cuts.
- Whoever undoes can be told of a lost value that the colleague had seen and replaced. The manual says that such a value is not called lost.
- In convergence seed 1724 a running copy lacks a provisional notice. That is not traced.
- In seeds 1290 and 3570 a silent take-back differs from a replay, which is put down to rounding.
- Two sites that are cut off can each make one small import.
- On a branch, a frozen shape's input stays held until its tie's removal is published.
- From reading only: a release during an upgrade fails with "different digests" if the layout has a problem that 0.4.0 does not know. Two concurrent turns leave both sets of checks. A follower misses a freeze that a fork vacates. A large edit that both sides of a cut save at different levels counts as a fork. A ruling's history can go with the arbiter's disk, if the voters got a snapshot in its place.

## What was done about it

The repeated cut is fixed, and `nothing_overdue` has its limit back. The two stale lines are mended. The README now lists the admitted faults, but for the three seeds and the ruling's history. The commits on types, releases and imports did not land.
