# What large edits still cost

**Problem.** With nine servers and 96 copies on 32 cores, wide moves, pastes and knots took the p99 to the last copy to between 170 ms and 3 s. The target is 50, and **it is still missed.**
[The last attempt](small-edits-behind-large-ones.md) blamed the copies' processor time alone. That was one cause of five.

## End to end

`bench/main_job.py --seconds 10 --timeout 70 --threads`, one run of each. All ended right. `2507947b` and `11df865e` ran by turns, and the second has other work too, and a fairer player.
The figures in brackets are from other hosts, before and after that. One build of pastes gave 186 to 332 on one host under three ways of scheduling, so trust only the larger changes.

| p99, ms | seed | before | after |
|---|--:|--:|--:|
| `locks,moves,tug`: scattered pipes | 3 | 1,751 | 332 |
| the same: rigid rows | 1 | 167 | 105 |
| `selections,pastes` | 2 | 294 | 218 |
| `knots` | 2 | 314 | 367; (203 with hubs woken) |
| `knots` | 1 | (395) | (396, on a busy host) |
| `selections,pastes,moves`, which we had not tuned to | 13 | 3,035 | 1,838 |

## Where the time went

We sampled the cores in use every 100 ms, and listed latencies by when their edits were due.

1. **The line.** An edit of over 32 KiB crossed as bulk: paced, by a window that began at 32 KiB and shrank at a delay of 25 ms. The far server then held it for one and a half beats before handing it round.
   All that its site saved later depends on it, so pacing only moved their wait from one queue to another. It now goes at once while the line is clear, up to about twice what small items may have on their way.
   The price is a burst on a thin line that is not yet known to be thin: up to 160 KiB at first.
2. **The window.** An edit of over 64 KiB waited for the last to be saved. Once a save took longer than a frame, a drag fell behind by the difference at each frame. Beyond 8 KiB, an edit now counts for a sixteenth.
3. **The player.** While a line was due, it neither sent nor merged, so the author of a wide drag was the last copy for everybody's edits. `loft client` puts its copy first. The player now takes turns. This gain is the benchmark's, and not a user's.
4. **The servers.** On scattered moves their trailing copies, histories and files took 8.4 cores. An engine then waits 630 ms a second for one, and its beat goes to 16 ms.
5. **The copies.** They get about 17 cores in a burst, so 1 ms on each is 5.6 ms for the last.

The cheaper copies alone gave 806 on the first row. The first four then gave 332 together, and we did not time them apart.

## One copy

Medians in ms, with caches emptied. Both builds shared one core of a loaded machine, so compare only within a cell. We drew the middle four forms after the code was written. Every digest was the old build's.

| 5,000 shapes | receiver | author |
|---|--:|--:|
| moving scattered pipes: 20,000 writes | 6.8 to 4.4 | 21 to 15 |
| moving scattered boxes of short rigid rows | 3.2 to 1.7 | 9.8 to 6.4 |
| the same of one chain of 15,000 | 3.8 to 2.3 | 10 to 8.2 |
| pasting a rigid chain | 20 to 14 | 41 to 40 |
| deleting it | 14 to 5.8 | 19 to 12 |
| setting a further attribute on scattered shapes | 8.7 to 6.1 | 68 to 43 |

- **Writes** go strongest first, so each body is planned once with no sort, and one that nothing reads moves while it is in the cache. [Sparing weaker writes as they arrive](what-wide-edits-cost.md) had been turned down, since a removal may follow.
  Keeping a list of them, to recall if one does, makes it right.
- **Definitions** that touch no others are built as an opened layout's are. That halved the solver's share of a paste, which was two fifths. The rest is flat: ids, identities, decoding and verdicts.
- **Deletions** cut their shapes loose, and give up the groups whole.
- **A hub's first drag** stopped each copy for 20 to 30 ms, which was the whole p99 of seed 2. Opening now wakes a hub whose readers are in small bodies. That knot's ripples cost a quarter more from the start, as they did after such a drag.
  Waking it after the lines were made only moved the stall, to 15 ms of reordering at the first ripple. A hub that a large rigid group reads still stalls once.
- **A patch** of 150 s took 230 to 290 ms, and takes 100 to 150. Its profile had been called flat, but that was the layout's: the copy also hashed all 700,000 constraints to find the verdicts inside it.
- **The trailing copy** took 7.5 s for 8 s of scattered moves, and then 4.9, under unequal loads. It no longer defers a wide move's writes.

## Tried or weighed, and not kept

| idea | why not |
|---|---|
| a scheduler's slice of 0.3 ms for the engine and the log | The log waited a third as long, and the engine as long as before. It needs unsafe code |
| idle priority for the trailing copy, the history and the live layout | It took scattered moves from about 1,000 to 415. But a thread cannot leave that class again, and a busy neighbour would stop settlement |
| never giving memory back | 381 against 312 on knots. A first paste faults in 6 MB on each copy, which we put at a fifth of its cost |
| writing a selection in the order of its identities | It would suit the cache and the line. But the first named must win, also across a link that the author has not seen |
| sending a move as its difference from the last | It does nothing for a drag's first frame, which is a hundredth of the time. It would matter on a thin line: scattered pipes take 14 Mbit/s |
| [overtaking](small-edits-behind-large-ones.md#not-built) | It is the only way under the floors below. A later edit may have seen the large one, and must not show before it |

## Each target, its floor, and where it stands

Floors are sums, not measurements. On this machine a step that takes each copy *c* ms puts the p99 at 47 + 5.6 *c* or more, so 50 ms allows no step over 0.5 ms. A copy with its own core waits only *c*.

| target | floor | now | attempts |
|---|---|---|---|
| 50 ms on ordinary traffic; 55 at 10,000 a second | 44 | about 55; 69 | [above the wire](what-stands-above-the-wire.md) |
| 50 ms on wide moves | 52 on scattered pipes: 55,000 cache lines and their decoding take 0.9 ms | 105 to 332 | here, [wide edits](what-wide-edits-cost.md) |
| 50 ms on pastes | 70: decoding and indexing 20,000 ids take 4 ms | 218 | here, [behind large ones](small-edits-behind-large-ones.md) |
| 50 ms on knots | 58, by their pastes. Their ripples need 5 cores at 4 ns a line, and slopes take 15 | 203 to 396 | here, [flat lines](flat-lines.md) |
| 50 ms on a real ship's updates | 50 with 48 copies: 100,000 cache lines | 150, before these changes | here, [by column](attributes-by-column.md) |
| 50 ms on mixes | that of their worst part, until the cores run out | up to 1,838 | here |
| an editing copy, 30 ms a second | 2 to 23; 48 on knots | 9 to 100 on one habit and 287 on a mix, before these changes. Receiving moves is a quarter less | here, [flat lines](flat-lines.md) |
| a step of a drag of 5,000: 0.2 ms, and 2 for its author | 0.4, if they are unlinked and so all sources | met if they are linked rigidly; else up to 1, and 7.5. Not timed again | [wide edits](what-wide-edits-cost.md) |
| pasting, deleting or updating 5,000: 16 ms | 4; 2; 1 | A receiver: 3 to 14 for any, and twice that on a crowded core. **An author: 40; 12 to 16; 20 to 40** | here. A paste's author still reads each equation, and enforces it by itself to refuse the right one |
| a server, 250 ms a second | 80 follows the edits | 680 to 860; up to 1,500 on these loads | [above the wire](what-stands-above-the-wire.md), [one beat](one-beat.md) |
| 85 ms from the mouse to a screen | 72 | not timed under these loads | [from hand to screen](from-hand-to-screen.md) |
