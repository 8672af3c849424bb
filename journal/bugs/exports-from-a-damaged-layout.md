# Exports from a damaged layout

**Found by** the project itself (KB22). A model made this fix.

**How it showed.** A live layout that bad memory had changed fed exports and snapshots until the hourly checkup.

**Cause.** Nothing tied a checkup to what a server gave out.

**Fix.** An export that syncs clones the layout, and is sent only if a checkup that began after the clone finds no difference, and nothing was
mended in between. `loft export` writes from such a clone, which it fetches from `/snapshot`. Its own copy will not do: that may have
come from another server, or from a relay's store. A snapshot for a copy sets off a checkup, at most every 10 s, and the node has a
difference mended at once, which makes every copy reload. A request to compare no longer cancels one to mend.

**Tests.** `a_damaged_layout_feeds_no_export` and `a_copy_that_opens_a_damaged_layout_has_it_mended`, on real processes. A process's
memory cannot be damaged from outside, but its checkpoint can be, with a sound checksum.

**Cost.** A checkup for each export: a second layout and two digests. `loft export` loads the layout twice. Neither was timed at full size. A lone
server has nobody to vouch for its settled layout, so it refuses exports until it is restored from a backup.

**Left.** A copy shows the damage until that checkup has ended, and none begins while settlement is over 10 s behind. Reads and exports
without a sync are not checked. `a_live_layout_that_is_damaged_in_memory_feeds_no_copy` is expected to fail.

**Rejected.** Holding each snapshot for a checkup: that replays all that is unsettled, so in a long cut nobody could open. Holding each `sync`: one wrong
step of the solver would stop it at every server, with no way to mend it.

| also rejected, without being built | why |
|---|---|
| A server that has found a difference stops serving until it is mended | The difference may be in the trailing copy. A fault that all servers share would stop the yard, and only servers that serve vouch for each other |
| Hourly checkups during a long cut | One replays the whole cut, partly from peers, and a fork's audit waits behind it. A cut-off site has no majority to mend by |

**Holding each `sync` was then built, and not kept.** A `sync` asked for a checkup that may mend, and waited for it. The test that is expected to fail then passed. But:

- The same copy showed the wrong value from its opening until the `sync` ended. That is the known issue itself, which is about reads without one.
- While forks kept coming, no `sync` ended, since a checkup waits for every doubt to be settled. `forking_again_and_again_reloads_the_cluster_once_a_pause_and_starves_no_sync` failed.
- It mended with nobody vouching for the trailing copy, so damage there would replace a sound layout. Asking a majority first would add that to every `sync`, beside the second layout and two digests.

**No check can close this.** Memory may change just after it, or in the answer's own buffer. Only a reader that compares the answers of two machines can tell. A site may have one server, and must serve while it is cut off,
so a copy cannot wait for that.
