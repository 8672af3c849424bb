# A sign-in that lasted the old time

**Found by** a model tester of [the provider's word](../the-providers-word.md). It was a known issue with no test.

**How it showed.** The provider ended a user's sign-ins, and `--expires` was lowered from 12 hours to 2. That user's next sign-in lasted 12 hours.

**Cause.** Ended sign-ins were told from new ones by their expiry alone, so a new one had to outlast them.

**Fix.** An ending also starts a generation of sign-ins. It ends only those of earlier generations, and a new sign-in lasts just what is set.

**Not done.** Revoking by generation alone is less code. It would also end a later sign-in at a cut-off site, which the refused grant does not stand for.

**Test.** `a_sign_in_after_one_that_was_ended_lasts_as_long_as_sign_ins_now_do`.

**Cost.** A node that has yet to hear of the ending answers the new sign-in with 503, as it does after `loft token revoke --user`. No released version had the field that changed.
