# Taking settlement up again

## Problem

An edit that missed its cut was settled where the trailing copy stood. With `B.x = A.right + 50`, a laptop removes the link and sets
`B.x = 5000`, and a colleague then sets `A.x = 1000`. Three seconds late, the laptop's removal kept B at 1150, above its own saved write. Through
`loft client` on nine servers, 34 of 60 random cases of six sets and removals differed from the order of priority. Now none does.

The simulator could not see it: its oracle compared only shapes and constraints once any edit was overdue.

No local rule is exact. In the Python model of [keeps](keeps.md), with three late edits among three settled ones, these are counts in 10,000 runs:

| the late edits are | a write lost that stands in every order | differ from the order of priority |
|---|--:|--:|
| settled in place | 253 | 5,616 |
| the same, with a keep no higher than its removal | 38 | 5,280 |
| the same, with writes lifted above keeps | 0 | 5,416 |
| made anew on return | 0 | 6,612 |

So settlement has to go back. The third row is kept as the last resort, for edits older than the disk allows.

## Options

I built only the last. The others fell on paper.

| where the past comes from | why not |
|---|---|
| Old checkpoints and the log | A three-second delay would cost loading the layout, and a replay makes every later checkpoint stale. Logs have holes wherever a server merged a patch, so servers would differ in how far they reach, and the result would depend on who rules. |
| Only the arbiter replays, and rulings carry the result | Every later cut needs those keeps, so all servers wait for one, and its death loses the work. |
| An undo log that each replay rewrites | An hour's replay would write 600 MB again, on the disk that saving waits for. |
| A small layout of just what the late edits reach | A deletion numbers its keeps by counting the shape's constraints, so a part of the layout can order them differently from the whole. |
| **Steps that are appended with what they displaced, as part of the trailing copy** | |

Only keeps depend on order, which makes appending enough. The trailing copy takes a late edit as any copy would. What each step noted of writes, shapes and
constraints stays true. Only its list of earlier keeps can go stale, and a later entry replaces the lists that a replay changed.

Because the past is part of the trailing copy, and each cut states its size, it is a function of the rulings. Volumes are named by their hash, any
server can supply one, and the arbiter's death needs no code at all.

The replay runs on a clone. Going back in place would save a layout's memory for its duration, but every kind of record that a deletion
takes with it would need its own undoing. Checks were added meanwhile, and the replay needed nothing for them.

## Numbers

The `overdue` example, on the full layout at 3,000 edits a second, on one core of a shared machine at load averages of 35 to 115:

| script | settling on time | past edits | eight laptops, a minute late | eight, late by the whole script |
|---|--:|--:|--:|--:|
| 5 minutes | 3.3 s | 46 MB | 0.69 s | 4.7 s |
| 1 hour | 34 s | 611 MB | 0.67 s | 15.6 s |

I had guessed 16 to 40 s for the hour from the cost of settling on time, and had planned to skip the solves of removals that no late edit reaches. It was not
needed. A replay does not sort, count writers, take notes, or solve at the end of each step. In a profile, half of it is removals with their solves, and a sixth is decoding.

The test that spares a replay altogether is a walk downstream from the late writes, looking for a shape that has lost a constraint since. It covers a laptop that
only dragged things. I did not measure how often it helps.

On a running cluster (`loft up --servers 1 --wan-ms 80`, the full layout, 3,000 edits a second for four minutes), 60 of 90 clients were offline for a minute by turns, so 31%
of all edits were overdue. A further client asked for `sync` again and again, while the machine's 32 cores had a load average of about 100:

| half minutes in which | `sync`, median | slowest |
|---|--:|--:|
| no laptop returned | 1.5 to 1.8 s | 1.9 s |
| one returned about every second | 3.2 to 5.8 s | 8.6 s |

It never starved, and verdicts took 281 ms at the median and 436 ms at p99. Up to two replays stand before an answer, the one in hand and its own.

## What I nearly got wrong

- **A replay for each step of a long cut.** Laptops come and go inside a partition too, so a heal would have replayed hundreds of times. Once a replay is
  certain, the rest of the cut takes authors' keeps without solving, and one replay ends it.
- **`sync` waited only for removals.** A late write changes what a settled removal kept, so it now waits for every edit that is earlier than a removal. The
  simulator's check of `sync` had the same gap.
- **The last resort at the present.** A laptop's oldest edits may be past the reach and its newest within it, and the newest may name a shape that the oldest made.
  So belated edits take effect at the oldest point that servers can go back to, and all since is replayed after them.
- **Cuts in an old log.** A server that restarts as the new program works through cuts whose corrections are already out. Those carry no retention, and are settled by the old rule.

## What is left

If every server that has some volume is lost before its peers have copied it, and a cut then needs it, the arbiter rebases. That can only follow a heal, when
one server has worked through the partition alone. In 8,000 seeds no rebase had that cause.
