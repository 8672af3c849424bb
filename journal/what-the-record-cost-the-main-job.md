# What the record cost the main job

The watch for lost work left every copy's merging, and its work went to the trailing copy, with a record on disk and a scrub beside it. We timed the whole against 0.3.0, by turns, before the last
fixes to the record's writing. [Performance](figures-of-earlier-builds.md#performance-peak-load) has the table.

- **The collapse is gone.** With 96 copies that all move selections, beside bulk deletions and pastes, 0.3.0 had not finished 15 s of traffic after 100 s, and its copies held 13 GB. Now the run ends in 21 s.
- **That traffic is still far from the floor:** a p99 of 335 to 386 ms against 42. `local_ms` alone has a p99 near 80, and `saved_ms` near 200. We have not profiled it. Large edits that stall a copy are the suspect.
- **Ordinary traffic is as fast as it was,** but for one run in three at 71 ms, on a quiet host. We did not find its cause.
- **Servers pay for it:** about 15% more processor time and 17% more memory. Copies use about 20% less. The record, what gestures replaced, the scrub and routing were not timed apart.
- **`sync` after a write takes a round trip more,** 211 to 231 ms against 110 to 118, since it waits for a cut over plain writes.

No wide moves of thousands of shapes were in the mix.
