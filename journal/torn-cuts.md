# Torn cuts

A cut settles edits up to a time, but a verdict is given against all that the arbiter has. So a settled layout could have [a verdict without the removal that it rests on](bugs/a-verdict-without-its-grounds.md).

| option | outcome |
|---|---|
| No bound may fall between a definition and a removal that its ruling saw | Not built. With sites 80 ms apart, each remote definition rules out about that much time, so a few dozen a second leave no bound at all |
| The arbiter moves such a bound up to its last removal | Not built. Under the same load every cut would pass the edits on their way, and cost a replay |
| Readers get a clone with the buffered edits applied | Not built. That is no state of the feed, and settlement may take its values back |
| Readers wait while the settled layout has a misfit and a buffered definition or removal | Exact, and free unless somebody reads. Alone it starves: with overlapping pairs of locks, ten a second, no usual cut is fit to read |
| **The same, and a waiting reader asks for a full cut** | That cut leaves no definition or removal buffered, so the wait ends with it, even if a fork has left a misfit for good |

The test is on the layout, and not on which edits a ruling saw. A layout in which every accepted constraint is enforced and every freeze is sound would have had the same verdicts by itself. A rejection without its cause does no harm, since the final layout lacks that constraint too.

A point that finds the layout torn takes the number of the ruling after the cut that mends it. So a server of 0.6.0, which examines the torn state, is never counted as having another digest at the same ruling.
At level 8 readers wait, and cannot ask.
