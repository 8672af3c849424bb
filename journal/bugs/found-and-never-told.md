# Losses that were found and never told

**Found by** the model tester `t-lost`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A run with `--dir` ended within 100 ms of getting a colleague's edit. No run printed `overwrote`. | A loss counts as told once it is found, and was given out only at the next review. The keepsake came in between. | The client and the tab review before they make a keepsake. | `a_run_that_ends_just_after_it_finds_a_loss_prints_it` |
| A tab was reloaded during a drag, or just after. No tab listed a value that was lost meanwhile. | The editor holds such losses until the drag is over, and only in memory. | The keepsake has them, and is renewed once they are told. | `a_loss_that_is_held_during_a_drag_is_told_by_the_next_editor` |
| Two runs were interrupted, and the third did not print the rejection of the first's definition. | The second emptied the journal while it opened, when it had no keepsake to write. | That change waits until the client is open. | `a_rejection_is_printed_though_the_run_that_emptied_the_journal_was_killed` |
| A run that edited without a pause was killed, and the next did not watch its work. A run that was killed after printing a loss had the next print it again. | The keepsake was written only when the journal was emptied, and at the end. | It is also written within half a second of an edit or a notice. | `runs_that_are_killed_hand_on_their_work_and_what_they_have_told` |

**Cost.** A busy run with `--dir` makes a review and a synced write twice a second, or less often with over 50,000 writes to watch.

**What I weighed.** Leaving untold losses out of the keepsake would have the next run find them again. But a fallen claim is gone by then, and so is the note of what had not been seen.

**What stays.** A run that is killed between writing a keepsake and printing loses that notice, and one that is killed just after printing has it repeated. A program that uses the library calls `report_losses` before `close`.
