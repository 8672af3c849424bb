# An address that restarted, and forgot

**Found by** the author of [the fix before](a-machine-that-forgot-its-answer.md) (`a-restarted-machine-forgets-its-answer`).

**How it showed.** A machine said `saved` during a cut, restarted, and gave 404 for the shape from the other side.

**Cause.** What it had answered was only in memory.

| option | against it |
|---|---|
| A `sync` before the first read | A cut-off site could not read or draft through an address that had restarted |
| The vector on disk at each answer | An `fsync` for most reads of a busy layout, and a relay has no disk |
| **The site's own word, and the disk only for other sites** | Two mechanisms |

**Fix.** Only the last was built. Whatever a server shows is held by most of its site. So an address that has forgotten has its first server ask that site, which works in a cut.
A machine writes down what other sites have answered before it passes that on. One whose notes may be lost has a foreign server ask every site. Saving a draft waits for none of this.

**Tests.** `yard/shown.rs`, and `a_server_that_has_just_lost_its_neighbours_does_not_claim_to_show_all_that_its_site_has_saved`.

**Cost.** The first read after a start waits for a round of reports. An answer from another site waits for the machine's disk if the layout has changed, as does the first of any layout, and fails with that disk.

**Left.** A machine's folder may be rolled back with no trace. Or its notes may be lost after it has used another site in place of its own, which is back and cut off. Either can still give an older read.

**Two holes that a tester found.** A site's word was taken though it had missing servers (`depot2-restarted-machine-denies-a-missing-servers-edit`), so it now waits for those.
A relay's request for another layout may have gone abroad (`depot2-restarted-relay-denies-what-it-saved`), so for those it asks every site.
