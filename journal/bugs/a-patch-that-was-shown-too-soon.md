# A patch that was shown too soon

**Found by.** The project's own manual admitted it.

**How it showed.** A site took over a second to write a patch, and then every server lost power. The site came back without the patch, and copies that had seen it could not save until another site was back.

**Cause.** Frames for copies were kept back until a majority had written the patch, but for one second at most. A timer stood in for a fact.

**Fix.** The limit is gone, and a server that merged the patch while it was catching up keeps to the same rule. What the limit was for is done directly: a copy that is sent away meanwhile, as when
the disk hangs, gets the cause at once, and none of the frames.

**Tests.** `nor_is_it_shown_a_patch_that_its_site_could_lose` now stalls the logs for 5 s, not half a second, and the next test covers both endings. Both fail with the limit.

**Cost.** Copies see nothing new while the patch is written. They could not have saved meanwhile, since the log is written in order.
