# A hello that cost the whole feed

**Found by** the model tester `access`.

**How it showed.** A viewer opened 18 connections a second at each server, within its limit, and the site saved nothing for 30 s.

**Cause.** Each hello claimed the latest ruling and no batch. That splits every stored chunk of the feed, so all were unpacked and
packed again on the thread that saves edits: 0.17 s for each 400,000 edits.

**Fix.** The cost is worked out first. Up to two chunks are packed again freely. More is done at 8 MB a second on average, for all
copies together, and a copy that comes too soon gets the shared snapshot. A fixed cap would be simpler, but an honest copy that
resumes beside a large import, or from another site, would then always reload.

**Cost.** When many such copies come at once, all but the first reload. A viewer can still hold the thread for half a second every
twelve or so.

**Test.** `a_vector_that_splits_every_chunk_is_served_only_now_and_then`.
