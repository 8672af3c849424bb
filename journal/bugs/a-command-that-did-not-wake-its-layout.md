# A command that did not wake its layout

**Found by** a tester, with `yard-resting-layout-cannot-abandon-a-dead-site`. `loft cluster abandon-site` said "the cluster has no arbiter" for as long as it was tried.

**Cause.** The tester's guess, which stood in the known issues, was that a waking layout needs a majority of each site to choose an arbiter. That was wrong: `loft status` showed the two live servers still resting.
The command looks for the arbiter by asking for statuses, which by design wake nobody. `cancel` and `rebase` did the same.

**Fix.** The search for the arbiter first wakes the servers that rest.

**Also.** `abandon-site`, `refill` and `rebase` gave up saved edits with no question. Each now names its loss, and needs `--yes`.

**Tests.** `a_resting_layout_is_woken_to_abandon_a_dead_site`, and the refusals in the two older tests of those commands.
