# Three seeds in a hundred thousand

**Found by** the simulator, at `20db3da5`. **All are still open:** I read their traces, and had no time to test a fix. None loses an edit or changes a value.

| seed | how it shows | cause, by the trace | what to try |
|---|---|---|---|
| 1730017865 | A cluster's only server is replaced. The new one commits the last step and crashes 44 µs later. It then waits for the old one for ever, and that stops at each start, as retired. | The new server told the old of the last roster before it had that on its own disk. It restarts under the roster with both, and no other site can tell it better. | Send a roster to those that it retires only once it is on disk. Or let a retired server tell its peers before it stops. |
| 1730000138 | At a cut-off site of one server, a copy opens at the old server in the 100 ms before that hears of its retirement. It cannot save at the new one until the heal. | The old server had shown edits of another site that only it held. The new one refuses a copy that has seen them. | While sets overlap, show only what each set's majority holds, or hand those edits over on retiring. |
| 2990015937 | A clone prints a colleague's verdict twice. | The second comes with the reload by which it finds out what its twin has displaced. I did not trace why the first was forgotten. | Start from `unawaited_verdicts`, which had such a fault for unsaved removals. |

Each has a test in `crates/sim/tests/seeds.rs` that is expected to fail. Those rest on their seeds, so a change of the protocol may need new ones.
