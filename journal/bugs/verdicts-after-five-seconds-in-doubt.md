# Verdicts after five seconds in doubt

**Found by** a model, from the known issues. A timer decided a result.

**How it showed.** If no server in reach had the log behind a patch, the arbiter went on after 5 s with one side of a fork. A definition was then rejected as `missing`, or after it had been accepted.

**Fix.** No verdict is given until the judge's layout has both sides. After the 5 s, rulings go on with no verdict, cut or new batch, so an administrator can abandon a site and order a rebase.
`loft status` says so at the arbiter. A rebase that was declined used to bring verdicts with it, and now brings none. A rebase is declined unless the arbiter reaches every site.

**What went wrong.** Taking the timer out alone left 11 of 3,400 fork seeds waiting for ever, with every edit still on some disk. The timer had hidden two gaps:

- A rebuild read only logs with no hole after its starting point, and not what refills had put back. It now reads spools, as settlement does. Those have no dependencies, so it merges streams by time (`forks/merge.rs`).
- The arbiter could not reach the one site that had the log, though a third site reached both. A peer now passes its request on.

**Cost.** Verdicts can wait for one site: if it is lost between its patch and its log, and a writer worked on both sides of the partition. An honest client that changed sites looks the same as a fork.
One message between servers has changed.

**Tests.** `they_survive_the_loss_of_a_site_between_its_patch_and_its_log`, `they_survive_a_heal_that_reaches_the_arbiter_only_through_a_third_site`,
`verdicts_go_on_when_one_side_is_left_only_in_refills` and `verdicts_that_wait_for_a_lost_side_go_on_once_it_is_given_up_and_a_rebase_is_ordered`. The simulator no longer excuses verdicts in doubt.
