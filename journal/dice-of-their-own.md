# Dice of their own

**Problem.** The simulator's tests demanded that about 7,800 seeds pass and that seven fail, while one fresh seed in 2,400 failed. All 177 draws of a run shared one generator, so one packet more changed every later fault and edit.
Changing `COMPANY_US` from 3,000 to 2,900 made two of the seven pass, and so turned the tests red. The way back to green was to change something until the seeds moved again.

## What draws what

| option | result |
|---|---|
| One generator for each topic: a link, a machine, the faults, a person | Not enough. A fault that cannot strike skips its draws, and a request takes more draws in a larger layout, so the next fault or edit still moves |
| **That, and a new generator for each turn,** keyed by the seed, the topic's name and the turn's number | Chosen. The fifth fault and a person's ninth request draw the same numbers whatever came before |
| Record the faults and edits, and replay that list | An edit names shapes that its author must have seen, so the list stops fitting at the first difference |

`more_packets_move_no_fault_and_few_edits` has servers report every 70 ms in place of 100. Every fault stays at its time, and so do most edits.

**What it does not give.** A request is drawn from what its author sees, and a fault may aim at the arbiter. So after a change of timing a seed is a close relative of what it was, and not the same run. A seed still cannot keep a bug.

## Known issues

For a while a `Violation` had a kind, and one or two of a test's seeds could meet each of six that were listed known issues. Convergence and durability never could. A ceiling can hide a small rise, so each went with its bug, and the table with the last. No seed may fail now. The last has gone, and the kinds with it.
The search for a planted fault now wants a seed that fails with it and passes without. Before, it took the first that failed, and failed itself if that one had met a known issue.

## The seeds that were pinned

All replay at `5b66cad1`. Those that had once failed were from older commits, and most had long since moved: 2999200780 no longer reaches the refusal that it was kept for.

| seed | cause | the scripted test |
|---|---|---|
| 2500006094, 3500001863 | [Judged twice after a patch](bugs/judged-twice-after-a-patch.md) | `an_edit_that_comes_to_an_arbiter_in_doubt_in_a_patch_and_again_in_a_batch_is_judged_once` |
| 3500004482 | [A rejection before its edit](bugs/a-rejection-before-its-edit.md) | `an_edit_is_kept_though_settlement_hears_of_its_rejected_definition_first` |
| 2500006100 | [The reference replay](bugs/two-checks-that-misread-forks.md) | `the_replay_drops_a_constraint_that_lands_on_a_shape_of_another_kind` |
| 2500015630 | [An honest copy took itself for a clone](bugs/verdicts-at-a-copy-during-a-fork.md) | `a_colleagues_fork_does_not_make_an_accepted_definition_unknown` |
| 2800014406 | [A ruling on the other twin](bugs/a-ruling-on-the-other-twin.md) | `a_ruling_on_a_clones_edit_of_the_same_time_accepts_nothing_else` |
| 2800019975 | [A rejection that the twin had heard](bugs/a-rejection-that-the-twin-had-heard.md) | `a_rejection_that_the_clone_has_heard_is_not_taken_for_acceptance_once_their_writer_is_retired` |
| 3800001033 | [Saved because it changed nothing](bugs/saved-because-it-changed-nothing.md) | `a_folders_write_that_seems_to_change_nothing_is_not_taken_for_saved` |
| 500028459, 500048649 | [A wrong check](bugs/saved-before-its-turn.md) | `a_saved_edit_behind_another_runs_unsent_one_is_reported_in_its_turn_and_not_applied_again` |
| 1730017865 | [A retirement that was not on disk](bugs/a-retirement-that-was-not-on-disk.md) | `new_servers_that_crash_as_a_change_ends_wait_for_none_that_has_stopped` |
| 1730000138 | [What a server showed as it stopped](bugs/what-a-server-showed-as-it-stopped.md) | `a_server_that_is_retired_shows_its_copies_nothing_that_its_heir_lacks` |
| 2990015937 | [A verdict on a deleted shape](bugs/a-verdict-on-a-deleted-shape.md) | `nor_if_it_came_after_an_unsaved_deletion_of_its_shape` |
| 3300131798 | [A refusal that dropped nothing](bugs/a-refusal-that-dropped-nothing.md) | `a_mending_is_refused_whole_if_its_shape_has_come_back_as_another_kind`, which is new, and panics without that fix |
| 133430 and three more | [A name that was judged too soon](bugs/a-name-that-was-judged-too-soon.md) | `a_write_that_a_replay_finds_knowingly_displaced_is_not_lost`, which is now a script, and fails without that fix |
| 2500006649, 2750001006 | Checks that raised [false](bugs/two-checks-that-misread-forks.md) [alarms](bugs/a-late-twin-in-the-wrong-cut.md) | None. The product was right, and a check that goes wrong in that way fails a sweep |
| 2999200780 | [Two shapes with one identity](bugs/two-shapes-with-one-identity-in-one-equation.md) | None. A layout has since stopped taking an edit whose identities it holds, and retiring the writer between the two does not make the state either |

The seven that had to fail are in [the sweep](bugs/a-sweep-of-91000-seeds.md).
