# Judged twice after a patch

**Found by** the simulator (seeds 2500006094 and 3500001863), and explained by a model.

**How it showed.** Honest clients' definitions were judged again under new identities, and their edits were applied twice in the judge's layout.

**Cause.** An arbiter in doubt judges by an understudy, which knows a repeated edit by the prints of those that it was given. A patch that raised no new doubt was merged
into it, and left no prints. The same edits then came in another server's batch, and were taken for a twin's. It needs no fork: an honest edit that is resent across a partition raises a doubt too.

**Fix.** An understudy takes no patch. It is rebuilt from the logs, which costs a pause in verdicts when a patch comes during a doubt.

**Test.** `an_edit_that_comes_to_an_arbiter_in_doubt_in_a_patch_and_again_in_a_batch_is_judged_once`. Two earlier versions passed without the fix. They held the doubt open
by stalling a lane, which made the server refuse the patch or leave office.
