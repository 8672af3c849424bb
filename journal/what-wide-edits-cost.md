# What wide edits cost

**The problem.** Moves of selections, pastes and deletions took the p99 to the last copy from 55 ms to over 330. We timed each stage apart, on one
thread of a machine that others were loading. Figures vary there by a factor of two, so each pair is from runs a few minutes apart.

| µs, author / receiver | before | after | bytes before | after |
|---|--:|--:|--:|--:|
| a move of 25 shapes in a row of 80 | 55 / 21 | 17 / 8 | 667 | 189 |
| a move of 2,500 studs on one plate | 6,400 / 2,700 | 1,400 / 650 | 123,554 | 32,983 |
| deleting 6,000 shapes with 11,800 links | 107,000 / 26,000 | 16,000 / 11,000 to 14,000 | 844,622 | 35,646 |
| pasting them | 71,000 / 26,500 | 41,000 / 22,000 | 536,558 | 204,397 |

## What each change gained

**Packing.** An identity is 15 bytes plain, and nearly all of a large edit's come from one or two other edits. Differences made decoding 5,000 writes
take 0.12 ms in place of 0.35. We had meant to keep runs in memory too, as a new op. But decoding was only an eighth of the cost, and thirty places
read writes, so `Op` stayed as it was. Each write must be stored in any case, since a later removal may make it a source.

Packing broke two tests that judge work by length. One threshold was lowered. The other test's ids shared a long start, and so no longer filled a window.

**One wish for each body.** Half of a small move's cost was walking its group, only to move the source within one rigid body. The plate was worse:
each of its 230 parts was planned, and each looked at all 230 ends of the hub. Solving went from 9 µs to 1, and from 1.5 ms to 0.1.

The first design spared weaker writes as they arrived. That is wrong if a removal follows before the solve: the spared write may then be the strongest on its
side, and no touched part leads to it. We saw that on paper. So the choice is made at the solve.

The rule needs the wish to be newer than the body's definitions. One time for the whole solver would fail at 150 definitions a second, with edits arriving 40 ms late, and one for each
body would take 8 MB. A list of the newest 128 does it.

**Fetching.** What remained was waiting for memory: five dependent reads a write. Taking each step for 64 ops at a time gained about a fifth. Huge pages gained nothing that we could tell from noise.

**Cutting loose first.** Each removal cost its author a solve, a walk for its keep's rank, and a record to undo it by. Once the ties to the rest are gone, nothing among the
doomed shapes can move a survivor. So those removals carry no keep, and are applied after the last point at which the edit could be refused. That alone took the author from 104 ms to 22, and a receiver from
23 to 14. The trailing copy still works out a keep for each.

**An empty text.** Packing a paste took 4.7 ms, and 1.6 once it no longer compared empty labels with `memcmp`. We take the cause to be its masked load from a dangling pointer.

## The editor

We expected to make frames write only sources. They already did, and so did the drop, which was the unsafe half. `loft-bench --bin gestures`, 5,000 shapes, ms for author / receiver:

| selection | a later step | the drop | set all | delete | paste |
|---|--:|--:|--:|--:|--:|
| one rigid chain | 0.05 / under 0.01 | 8 to 19 / 1.6 to 4 | 10 to 28 / 1.1 | 65 / 9 | 116 / 12 |
| 100 rows | 0.09 / 0.02 | 7 / 1.1 | 9 / 1.0 | 50 / 7 | 95 / 9 |
| every third shape of 300 rows | 0.26 / 0.06 | 10 / 1.7 | 12 / 1.3 | 177 / 28 | 34 / 3 |
| level pipes | 3.9 / 0.7 | 20 / 3 | 15 / 1.5 | 103 / 11 | 148 / 15 |
| unlinked | 7.5 / 1.05 | 0.4 / 0 | 13 / 1.7 | 24 / 2 | 32 / 2 |

- The drop goes into the step of the history, so an undo brings back a piece that was cut off meanwhile. That made undoing a chain take 4.7 s, since each shape was traced to its source. It is now traced once.
- Unlinked shapes are all sources, so a step is 10,000 writes. To reach 0.2 ms a write would have to take 20 ns, and finding its shape takes about that. Their step took as long as the first one, 16 to 27 ms,
  until it named shapes by identity and reused its notes.
- An editor's paste or deletion still spells out every equation for its history, and a paste reads each several times. That is three quarters of its time, and mostly allocation. Notes that hold templates are the next thing to try.

## Drift

Three things grew. Each slice's digest sorted all that had been made since opening, which we found by reading. A copy watched all the work of its run. And it went through every loss that it had ever
found at each look, though the record had long settled them. Strays now lie on sorted shelves, and work is left to the record after five minutes in touch.

We replayed an hour at 500 edits a second, a twelfth of them the copy's own and seen by nobody. The replay has no record, so for that run alone we had each finding settle when it would
have shown. The cost stayed at about 7 ms a second from the sixth minute on. With findings that never settle, as in a long cut, it rose from 7 to 14 in half an hour. The heap
grew by 24 MB. We put 15 of those down to the edits that the replay keeps, and did not trace the rest. An attribute does take 24 bytes more from its first write.

Once merging was cheaper, reading 400 own writes at each look made a lagging editor's merging 1.19 to 1.27 times a watcher's on moves of selections. With 100 while it is
in touch, that is 1.08 to 1.12.

## Not done

Small edits still wait behind a large one on a copy. The feed does not say whether a later edit names what the large one makes, so it cannot simply go first, and applying the large one in slices would
show half of it.
