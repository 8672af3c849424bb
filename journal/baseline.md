# The baseline

Later versions are measured against commit `2ccc976c2739c95d0f71771691e890a06695c63c`, tagged `baseline`: the first that ran the main job whole.

3 sites of 3 two-core servers, 80 ms round trips between sites, and 400 full copies on 12 eight-core machines. The full generated
layout, 3,000 edits a second for 60 s, 100 of them ripples. Nothing was unsaved or lost, there was one digest, and `loft check`
found no violation in the export. 190 edits were refused and 41 definitions rejected.

| ms | p50 | p99 | p99.9 |
|---|---|---|---|
| `visible_ms` | 238 | 1,537 | 1,966 |
| `ripple_ms` | 243 | 1,535 | 1,956 |
| `local_ms` | 0.6 | 119 | 236 |
| `saved_ms` | 32 | 352 | 560 |
| `verdict_ms` | 308 | 696 | 1,352 |

A copy took 296 MB and opened in 3.3 s, and a server took about 870 MB. The copies used 55 cores. They all meet the same
expensive edit at the same moment, so with four copies to a core, a 14 ms stall in the solver becomes a queue.

A run a few commits earlier gave p99 1,503 ms and failed on 2,785 "gaps". The player was counting edits that had arrived together
with a snapshot as out of order; it now counts only an edit that skips a number.
