# Settlement that gave up

**Found by** the model tester `disks`, in four ways. The project had admitted two more: the disk budget, and an arbiter lost just after a heal.

**How it showed.** A cut-off site drags A, and another later removes `B.x = A.x + 10`. B must rest at 510. It rested at 10 on every copy, for good, and nobody was told,
if the links healed 20 s apart, if the site restarted its servers in turn, if the arbiter died just after the heal, or if the budget filled. A heal also left 195 MiB in a
folder with a budget of 128, and filled one arbiter's disk after another.

**Cause.** A rebase was the answer to every "not available now", and five things made edits unavailable though disks had them:

1. Only the arbiter read peers' logs, and only those that it reached itself. It gave up after 10 s.
2. A log had one floor for each stream, so a patch hid all that came before its hole.
3. A server that caught up by a patch counted as whole without the batches. Three new disks in turn lost them all.
4. A trailing copy was taken over without its volumes, and replaced the one that could have made them again.
5. The budget trimmed unsettled logs, and cuts gave up on a site after an hour.

Volumes were deleted only after a checkpoint, and a cut makes none.

**Fix.** One invariant: *each server has its site's saved batches and the rulings either in its log, or behind its own checkpointed trailing copy with all its volumes.*
Trailing copies are in one order, so among any survivors the furthest can go on from a majority's logs. Trimming therefore needs no word from peers.
Holes are kept exactly, a patch is followed by a refill, every server reads peers' logs, and a take-over waits for its volumes. Both timers are gone. A volume that
neither the copy nor its checkpoint has is deleted at once. A rebase needs `loft cluster rebase`. No command gives up on a site: empty servers can be started in its place.

**Considered and dropped.** Refilling every site's batches is simpler, since the trailing copy would read only its own log. But each disk would then take the whole
partition at the heal, and no server can know beforehand how large that is. Trimming only when a majority reports a checkpoint turned out to be needless.

**Tests.** `crates/server/tests/scenarios/waiting.rs`. The simulator fails any seed with a rebase, and replays every seed from nothing, forks included. `loft chaos` has lost `--any-overdue`.

**Left,** and [since mended](disks-of-unequal-size.md). A server that was out of room still logged what other sites in its reach saved.
Two ways out were considered. If its peers stopped saving with it, one site's small disks would stop the whole yard. If it refused their batches, it could not hold the
rulings that depend on them, so with a third site cut off no verdict would come, and it would need those batches or a patch on disk before it could see the cut that frees its log.

**Cost.**

- Disk: during a cut each log grows by all that it receives, without a bound. A server stops saving when what is free is under its unsettled log times the number of sites, plus a reserve. With three
  sites that is when the log has taken a quarter of the free space. A site that saved far more than the others can still fill their disks at the heal; they then stop, and lose nothing.
- Waiting: `sync` already waited for a cut-off site. Audits now wait for it too, past the first hour. A server that is cut off from its neighbours with an unsaved batch trims nothing until it is back.
- A heal: every server works through the cut and reads the far batches across the WAN, where one did and the rest copied its volumes.
- Format: the log has a new kind of record, so the server's format is 6. Formats 4 and 5 are read as they are.
