# Trimming taken for a patch

**Found by** a model that ran clusters with a disk budget of 1 MiB, and again in the script for [an old cut](an-old-cut-by-a-new-rule.md).

**How it showed.** `loft status` exited with 3, and said that a healthy server had yet to check its releases and history.

**Cause.** A server counted as caught up only if its last look at those files covered its log's floor. That was meant for patches, whose items the history
is never shown. Trimming raises the floor too, and the look has a low priority, so on a busy machine the floor overtook it.

**Fix.** The look must cover only what came in patches. Trimmed items were shown, and a checkpoint waits until the history has them on disk.

**Test.** `a_patch_leaves_a_server_files_to_check_and_trimming_does_not`.
