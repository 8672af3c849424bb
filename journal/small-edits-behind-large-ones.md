# Small edits behind large ones

**Problem.** With 96 copies on 32 cores, pastes, wide moves and knots took the p99 to between 160 ms and 5 s. The target is 50. It is still missed.

## Where the time goes

We logged each step of a copy that took over a few milliseconds of processor time, on an idle machine.

| | a copy's processor time, ms | its longest wall time |
|---|--:|--:|
| deleting 5,000 pipes with 15,000 links | 23 | 200 to 300 |
| pasting them, with the verdicts | about 45 | 240 to 390, and 630 for the first |
| one move of 5,000 scattered pipes, of 20 a second | 10, and 24 for its author | 200 |

The slow edits are simply those that come while the machine works through one large edit 96 times. Servers and the copies' wake-ups keep about 20 cores busy, and a fair scheduler serves those first.
So the wait is about 96 / 11 times one copy's cost. For 50 ms, a paste of 20,000 ops would have to take under 1 ms, and decoding it takes nearly 2. A copy with a core to itself waits only its own 23 to 45 ms.
The tail of `knots` is its pastes too, and the first drag of a hub, which makes its lines.

The profile of a paste is flat, at about 1 µs an op, with no line over 5%. A scattered move waits for memory: about 15 cache lines for each shape.

## What was tried

One thread, with five copies in turn so that caches are cold, beside other work. Each is a ratio to a cost that did not change.

| change | gain |
|---|---|
| writes find their shapes from the last one, and fetch their bodies too. An edit that began with a note had fetched nothing for its first 64 ops | a sixth on selections |
| with that, hashing scattered shapes together, fetching again in the solve, and moving a body that nothing reads without a walk | a wide move from 9.1 ms to 5.6, and its author's from 21 to 17 |
| a move that its writer has repeated is not applied | a copy that is behind applies one for each solve, and a server's live layout one in dozens |
| deleting last first, so that slots are reused in order; cheaper verdicts | 5% of a deletion, and 15% of a paste |
| guessing a scattered shape's slot from the last | a loss: the guess is one more wait for memory. Only near ones are guessed |
| `x86-64-v2` and one codegen unit | nothing |

End to end, single runs of `selections,pastes` with seed 2. Hosts differ by as much as these do.

| | p99, ms |
|---|--:|
| as it was | 912 |
| huge pages | 1,071 |
| the live and trailing lanes at low priority | 635 |
| 32 threads for the copies | 555 |
| **freed memory kept for 10 s, not 1** | 478 |
| that with huge pages and the low priority | 904 |
| later: sends of the feed up to 8 ms apart after a large edit; without that | 537; 417 |

We kept only the longer decay, which is the allocator's own default, and which also cut the author's paste from about 90 ms to 55. Memory after a checkpoint now falls within 10 s.
A connection that has carried a large frame also returns to the engine's thread after 20 ms, not a second: with a paste every second, the pool of socket threads had taken 170 ms a second.

## Result

Single runs on a busy host, not by turns, and with other work merged meanwhile. So only the largest change is beyond the noise.

| p99, ms | before | after |
|---|--:|--:|
| `selections,pastes`, seeds 1 to 3 | 372, 471, 163 | 264, 298, 116 |
| `locks,moves,tug`, seeds 1 and 3 | 266, 5,231 | 178, 1,653 |
| `knots`, seeds 1 and 2 | 658, 618 | 592, 528 |

## Not built

**Overtaking.** An author could stamp a large edit some way ahead. Every edit with an earlier time is then known not to have seen it, so a copy could merge those first, and the large one in hidden slices.
That needs a way to hide half a deletion, and holds every verdict meanwhile. To keep this machine from filling, the slices would have to span half a second, so every real paste would show that late to spare a stall of 25 ms.

**What is left of the seconds on wide moves** is their author, which needs 24 ms of each 33 and gets a third of a core. It makes seven passes over the selection, each of which misses the cache.
Doing them for one run of shapes at a time is the next thing to try. An edit of over 64 KiB also fills the window, so each waits for the last to be saved.
