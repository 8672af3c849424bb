# Copies that had seen more than their site had written

**Found by** the model tester `record`. The project had admitted the case of one server.

**How it showed.** After a power cut, a site came back and saved for new clients. Copies that had kept running could not save until the other sites returned.

**Cause.** Another site's batch, or a ruling, was shown as soon as it arrived. A copy then built on something that no disk of its site had.

**Fix.** While a server serves, it shows nothing that a majority of its own site does not hold. A server that does not serve has no copies, and goes on showing, so that a site with no majority cannot stall an arbiter.
A patch is visible as soon as it is merged, so there the frames for copies are kept back until a majority has written it. Copies may move to another server meanwhile.

**What went wrong on the way.** Peers leave sealed streams out of what they say they hold, so a server that had yet to show the sealing ruling waited for ever. Holding a ruling now counts as holding what it depends on.

**Test.** `a_copy_is_shown_nothing_that_its_site_could_lose`, and the next for a patch. **Cost:** one `fsync` and one hop within a site on the way between sites and to each verdict, and a message to each neighbour after every `fsync`.
