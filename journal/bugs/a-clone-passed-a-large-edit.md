# A clone seems to show an edit before what it depends on

**Found by** a sweep of new seeds: 2507400101 and 2507502249 fail the causal check. Both have forks and large pastes, and one in about 1,300 such seeds fails. **It is open.**

**How it shows.** A copy has just parted from its clone, and is fed the clone's next edit, which depends on a colleague's. The simulator finds the first without the second.

**The likely cause,** from reading. The colleague's edit is being [taken in slices](../a-paste-in-slices.md). The clone's has a number that this copy has used too, so `take_edit` takes it for a repeat and lists it as passed.
The layout should then ignore it, and the fault would be in that list alone. We have not confirmed that.

**Test.** `a_clone_that_takes_a_paste_in_slices_keeps_the_causal_order` is expected to fail.
