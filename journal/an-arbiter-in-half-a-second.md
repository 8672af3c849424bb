# An arbiter in half a second

**Problem.** When the arbiter died, verdicts paused for 1.3 s, and a `sync` once took 9 s. The targets are 0.5 and 1.5 s, and a stall of 0.3 s must still change nothing.

**The floor.** With round trips of 80 ms, the old path was 650 ms of silence, a trial vote, a vote, the term's empty entry, a clone for the judge, and the first ruling: over 970 ms.
What cannot go is 360 ms (the stall and a heartbeat), the vote and the ruling: 520 ms from the death. The last old ruling lands 40 to 80 ms after it, so the pause is 440 to 480.

| change | gains, ms |
|---|--:|
| the leader's neighbours stand first, since no line can delay what they hear | about 290 |
| their trial vote runs inside that wait, and is counted at its end | 80 |
| a leader that has delivered all earlier entries proposes beside its empty one | 80 |
| the judge's layout is cloned during the vote | up to 80 |

Those are sums. In virtual time the pause is now 440 ms (`cargo test -p loft-server failover:: -- --nocapture`).

**Not chosen.** A shorter timeout for all would take a full line for a death. A closed socket tells of a crash at once but not of a hang, so it would be a second mechanism.

**Needless elections.** A neighbour now bears a stall of 360 ms, not 630. So each server remembers the longest silence that the leader has come back from, waits twice that, and forgets 20 ms of it a second.
A leader bears a second without a majority, not 450 ms, so a queue on a line does not unseat it. The price is that one which sends but cannot hear stays up to 2 s.
A site of one server has no neighbour, and still takes 0.9 s.

**What we got wrong.** A lone server wins before its disk has the term. Announced early, it led one term twice across a crash, which the fuzzer caught at seed 19. It still waits for its empty entry.

**The 9 s** were a server that had just restarted and was elected while its trailing copy replayed. Barring such a server could stop all rulings, since it may hold the only log that can win. It stands 1.5 s after the others.

**`sync`.** In calm weather it took the grace period, up to 250 ms for the next cut, and three round trips, which left no room for an election. Halving the grace for everybody would make
more edits overdue just when a machine is overloaded, and their replays would add to that. So only a cut that a `sync` asks for goes half a grace ahead of the marks. That keeps no state, so a new arbiter loses nothing.
Under load a `sync` takes at most 870 ms, and 1,390 with a death at the worst moment. Marks move only with edits, so a lone edit's `sync` still waits the whole second.

**On real processes** (`bench/real_ship.py arbiter`, one run each), the arbiter hung for 5 s. With a small layout the longest verdict took 508 ms, and the longest `sync` 0.85 s. At the full size and rate that `sync` took 1.08 s.
The longest verdict there was 162 ms, which is less than an election, so that run cannot have caught a definition in the pause and says nothing of it.
