# A change that could not end

**Found by.** The project's own manual admitted it.

**How it showed.** If most of a site's new servers died while the sets overlapped, the site stopped saving and the change could
not be cancelled. A site that was gone for good held up `sync`, settlement and releases without end.

**Cause.** Both need a roster that retires servers which may be voting, and only a finishing change could hand the panel over.

**Fix.** An administrator's order for the next roster goes into the register. The steward hands the panel to that roster's
servers, and then makes it so. `cancel` orders the old sets, which had a part in all that was saved. `loft cluster abandon-site`
orders a roster without a site, and only while most of that site is out of reach. With two sites or one, a dead new set can block
the hand-over, so the revert then comes first.

**Test.** Three scenarios in `members.rs`, `a_site_is_abandoned_only_once_it_is_down_…` on real processes, and the simulator,
whose administrator now also reverts. With every last change cancelled or reverted, 3,000 seeds pass.

**Cost.** One election. Edits that only an abandoned site had are lost, as its command says. If the dead new servers were most of
the voters there is no arbiter, and only starting them again helps: a group that has lost its majority cannot decide to shrink. Empty folders will do for that, after which the change
ends or can be cancelled: `a_change_whose_new_servers_alone_vote_and_lose_their_disks_ends_once_they_start_on_empty_folders`.

**Rejected.** Retiring first and handing over afterwards. It failed 4 of 3,000 seeds: a restart in between waits to hear from a
voter that has been retired.
