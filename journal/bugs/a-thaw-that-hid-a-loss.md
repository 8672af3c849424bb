# A thaw that hid a loss

**Found by** a tester's record checker: after a sync, running clients lacked an open loss that the API listed.

**The cause.** A copy hides an entry as soon as its loser has written the attribute again, ahead of the record. The loser had thawed the shape, and a thaw writes every pinned value. The record rightly takes that for nobody's choice.

**The fix.** The copy does so too.

**The test.** `a_loss_stays_in_the_inbox_when_its_loser_thaws_the_shape`.
