# Small edits beside large ones, on cores of their own

**Problem.** With 96 copies on 32 cores, [most of the tail](what-large-edits-still-cost.md) is copies waiting for each other's cores. That hides what a person with a machine of their own waits for.
This entry has a measure without that, its first figures, a trace and profiles. Relinking and bursts have since become about twice as quick, and **every target is still missed.**

## The measure

`bench/main_job.py --dir /dev/shm --seconds 5 --seed SEED --threads copies=6,KIND`. Nine servers at three sites 80 ms apart, and the full-size ship with heights. The 96 clients' 3,000 edits a second are folded onto six copies.
Those have eight cores, and the servers the other 24. One of the six also makes a large edit each second. Seeds 8801, 8802 and 8803 ran at `45570341` on an idle machine with 32 AMD EPYC cores, and every run ended right.

| ms | small edits' p99 | target | longest of any edit | longest stall | the trailing copy, a second |
|---|--:|--:|--:|--:|--:|
| none | 48, 48, 48 | 50 | 53, 52, 51 | 5, 3, 2 | 33, 42, 24 |
| `paste,shift` | 98, 97, 105 | 50 | 196, 188, 207 | 75, 67, 74 | 150, 164, 165 |
| `relink` | 111, 113, 107 | 60 | 159, 162, 161 | 85, 89, 88 | 85, 108, 74 |
| `burst` | 161, 152, 176 | 60 | 172, 157, 197 | 127, 110, 152 | 60, 57, 48 |
| `scatter` | **200, 206, 182** | 60 | 317, 328, 338 | 143, 133, 135 | 162, 183, 172 |

A stall is the longest time from an edit being due to its being applied on its own copy. Each copy makes one every 2 ms or so, so that is about how long it stood still.
Beyond the wire and one stall, the longest edit took 30 ms more for relinking, 75 to 90 for pastes and 130 to 160 for scattered moves. We took that to be queueing at servers. It is mostly a second stall, at the receiver.

- A burst's 1,500 edits count as small, and are a third of all. So its p99 is the time to make them, 75 to 100 µs each, and not what others wait.
- Engines waited 50 to 85 ms a second for a core, with or without large edits. Runs are short, with five large edits each. No copy is a tab, and the servers feed only six.
- On a machine at a load of 130, a mix of the kinds had a p99 of 1,738. The measure needs an idle one.

## From author to last copy

A [patch](../experiments/scattered/probe.patch) has each copy and server log the clock as a large edit passes. This is one idle run of 16 s of `paste,shift,scatter,relink` at `99ae77fb`, with every edit of each kind, in ms.

| | KB; deflated | the author stands still | sent, vetted and saved | deflated | the wire | saved at the far sites | the last receiver stands still | in all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| block move | 57; 1 | 7 to 9 | 3 to 4 | 3 to 4 | 41 | 2 | 2 | 60 to 64 |
| deletion | 39; 1 | 24, 27 | 6, 3 | 4, - | 40 | 2 | 13, 23 | 90, 96 |
| relinking | 45; 8 | 44 to 64 | 3 to 6 | 1 to 4 | 41 | 1 to 6 | 24 to 37 | 122 to 149 |
| paste | 304; 25 | 62, 52 | 20, 17 | 7, 4 | 41 | 9, 7 | 49, 32 | 192, 156 |
| scattered move | 172 to 237; 117 to 132 | 165, 108, 103, 98 | 7 to 9 | 9 to 16 | 41 | 5 to 7 | 123, 84, 77, 60 | 347, 264, 248, 224 |

- **The two stalls are 73 to 94% of all that is above the wire,** but for a block move, where they are half. Nothing waits for a round trip, and no engine stood still for over 7 ms.
- An edit that is due as its author's stall begins has all of a row. The p99 is the 30th worst of a second's edits. The author makes one every 2 ms, and receives five in that time. So the p99 is about the larger of the row less 60 ms, and the wire plus the longer stall less 12.
- So **60 ms allow a stall of 30, and both stalls and the servers 80 together. 50 allow 20 and 70.**
- A real copy mostly takes 1.3 to 2 times what `large` shows. We take its caches to be colder, and an author also notes its own work for its inbox, which was a tenth of its time.
- A paste's verdicts stop its author once more, for up to 13 ms.

## One copy

`large --rounds 5 --seconds 3` on an idle machine, in ms. Figures from a loaded machine and under the profiler were twice these, and up to three times for ordinary edits.

| | author | receiver | trailing copy | record |
|---|--:|--:|--:|--:|
| scattered move; the worst of five | 57; 115 | 38; 78 | 75; 117 | 1 |
| relinking | 61 | 22 | 47 | 0.2 |
| paste | 40 | 16 | 23 | 0 |
| deletion | 17 | 11 | 132 | **72** |
| ten frames of a drag | 49 | 11 | 58 | 8 |
| an ordinary edit, at 20,000 a second | | | 0.0044 | 0.0012 |

**A wrong guess.** We had put the lane at 68,000 ordinary edits a second, from the loaded machine, and planned to move the record to another thread. Idle, two runs gave 179,000 and 159,000.
That leaves out reading the log and writing volumes, and is no measure of a cluster. But the lane's own work is not what holds one under 100,000, so the record stays where it is.

## What was built

Small edits' p99 by the measure above, with seeds 7711 to 7713, by turns with `9525bdf5`. Every run ended right.

| ms | before | after | target | longest stall, before; after |
|---|--:|--:|--:|--:|
| `relink` | 125, 120, 117 | **66, 66, 63** | 60 | 89 to 110; 30 to 39 |
| `burst` | 178, 187, 163 | **101, 104, 100** | 60 | 135 to 161; 51 to 53 |
| `scatter`, the first and third | 209, 211 | 187, 209 | 60 | 123, 150; 128, 164 |
| `paste,shift`, the second | 128 | 118 | 50 | 108; 92 |

The last two rows are within the noise. Each pair below is one idle run, by turns, with only the first two changes. `large` printed the same checksums.

| change | measured on | before | after |
|---|---|--:|--:|
| a new gap in place | relinking: author; receiver; trailing copy | 61; 22; 47 | 19; 7; 16 |
| | the same traced: the author's stall; in all | 44 to 64; 122 to 149 | 18 to 21; 85 to 105 |
| a turn each millisecond | a burst: p99; the longest stall | 183; 150 | 102; 58 |

**A new gap.** A removal and a definition over the same terms left a group as it was, after splitting it, joining it, and planning it twice at an author. The solver now restamps the constraint.
If that computed its follower, nothing is planned at all, since a granted definition that rises turns nothing. The keep's rank comes from the way up to the body's source, and not from a walk over the group.
An author looks for a group's gears once, and compiles no template that is in use. These were not timed apart. In the profile before, the splits and joins were 23% of an author's time, the plans 11, the rank 13, the gears 9 and the pairing 13.
The plain way is taken while any constraint waits or an import is being raised, for texts, gears and what a freeze holds, and for a template's first use in an edit. An author also takes it in a layout with relations. So one person's typed gap gains nothing.

**A burst** had two sends and a merge for each edit. `loft client` and the player now take waiting requests for a millisecond between turns. A lone edit goes at once.
With 4,096 edits unsaved they take turns as before, so that a long script is not refused sooner. What is left is 39 µs an edit, where 60 ms would allow 12. That [proved to be the node's pacing](what-a-large-edit-costs-its-author.md#two-wrong-guesses).

**A large item is deflated once** for all sites. It was deflated for each, and none was sent until all were done. That should save up to 8 ms on a scattered move, which these runs cannot show. Rows of the record that fit a kilobyte take one allocation, and an equation with no gap no longer formats an error to find that out.

## Scattered moves: tried, and not kept

Such a move changes 377,000 attributes, a third of those that are tied. A receiver plans 10,000 groups again (32% of its time), and gives lines to bodies that have not moved before (55%). The first move settles 96,000 bodies and lines, and the eighth 25,000.
We took it to be waiting for memory. [The patch](../experiments/scattered/locality.patch) runs each design on its own copy, by turns. These are eight moves on a loaded machine.

| | ms |
|---|--:|
| as it is, twice | 677, 664 |
| parts planned in the order of their nodes | 669 |
| bodies settled in that order | 653 |
| both | 661 |
| parts in order, and the memory around the next one fetched | 619 |
| both in order, and the memory around each large still body fetched | 620 |
| all four | 590 |

Order gains nothing, and fetching an eighth, so most of it is work and not waiting. That eighth would be 15 ms of a p99 of 200, and rests on a group's nodes lying together, as they do only if they were made together.

## What stands in the way

| target | now | why |
|---|---|---|
| 60 ms beside scattered moves | stalls of 83 to 120 and 53 to 108 | Each copy visits every node of a third of the ship. A plan over bodies in place of nodes would visit several times fewer, and is another solver. It would not spare the first move's lines |
| 50 ms beside pastes | stalls of 52 to 61 and 30 to 44 | Both profiles are flat. An author reads equations (33%), applies them (25), makes shapes (14) and looks along pipes (9). Even with no text it would stand still for longer than a receiver, which is over the 20 allowed. Only small loads get under that |
| 60 ms beside relinking | stalls of 20 to 39 and 17 to 27 | A real copy takes up to three times what `large` shows for this edit. We did not profile that |
| 60 ms beside bursts | 39 µs an edit | Flat: drafting, the inbox's watch, encoding, and merging each edit's echo and verdict |
| a deletion at 3 times a receiver | 19 | Its bytes are fixed by the stored forms: graves 37% of the trailing copy, keeps and notes 39, the row 11. Deflating them is 45% of the record, which alone is three times a receiver |

`gears_in` goes through every gear of the layout when its walk gives up, as it does in a large group. That is nearly half of drafting an ordinary `set`, which is some microseconds, and no part of any tail.
