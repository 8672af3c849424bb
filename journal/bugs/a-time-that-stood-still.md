# A time that stood still

**Found by** a reviewing model, from [never reissuing](../never-reissuing.md).

**How it showed.** One edit from a modified client, stamped with the year 2112, took every clock to its limit for good. Concurrent edits were then ordered by counting, so an offline edit lost to any older one.

**Cause.** The latest time that an edit might push to was also the latest that a clock could show.

**Fix.** Once an edit has reached that limit, the time is the date plus the limit, and servers and relays take no edit that would move it. So it runs on at the true rate, the same on every
server and through restarts. A cluster that has been pushed already mends by itself. Below the limit nothing changes.

**What I had wrong.** I first let the time run on from the newest edit. After a restart it would resume from there, and a laptop that had counted on through the night would be refused for as long.

**Test.** `a_time_that_is_pushed_to_its_limit_runs_on_...` in `crates/server/tests/scenarios/saving.rs`.

**Cost.** In such a cluster, an edit that is over 5 s ahead is refused until its time comes, and its copy keeps trying.

**Not fixed: the push itself.** A cut-off site whose clocks say 2100 tells that to an honest copy, which goes offline, edits, and returns at another site while the first is down. That server sees the same bytes as from a
modified client. It cannot refuse them, since the first site may have saved them, and the edit cannot be made anew. A signed time would tell the two apart, but an offline copy counts on from it by as much as it says, so a modified one
still pushes. What a push does now is what a wrong site's does: edits that were stamped before it was seen lose to later stamps. `a_modified_client_cannot_push_the_time` is expected to fail.
