# Small edits beside large ones, on cores of their own

**Problem.** With 96 copies on 32 cores, [most of the tail](what-large-edits-still-cost.md) is copies waiting for each other's cores. That hides what a person with a machine of their own waits for.
This entry has a measure without that, its first figures, and profiles. **Nothing was made faster, and every target is missed.** The designs at the end are neither built nor timed.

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
Beyond the wire and one stall, the longest edit took 30 ms more for relinking, 75 to 90 for pastes and 130 to 160 for scattered moves. We take that to be the author's next edits queueing behind the large one again, at servers and receivers, and did not trace it.

- A burst's 1,500 edits count as small, and are a third of all. So its p99 is the time to make them, 75 to 100 µs each, and not what others wait.
- Engines waited 50 to 85 ms a second for a core, with or without large edits. Runs are short, with five large edits each. No copy is a tab, and the servers feed only six.
- On a machine at a load of 130, a mix of the kinds had a p99 of 1,738. The measure needs an idle one.

## Where the time goes

`perf record --call-graph dwarf` of `large --rounds 3 --seconds 3`, which now has a server's allocator and times the record too. This was one run, on the loaded machine and under the profiler, so trust only the proportions.

| ms | author | receiver | trailing copy | record |
|---|--:|--:|--:|--:|
| scattered move | 186 | 122 | 222 | 2 |
| relinking | 113 | 40 | 86 | 0.5 |
| paste | 86 | 34 | 50 | 0 |
| deletion | 34 | 22 | 296 | **129** |
| ten frames of a drag | 88 | 19 | 107 | 13 |
| an ordinary edit, at 20,000 a second | | | 0.0118 | 0.0029 |

Earlier figures left the record out. With it a deletion costs the lane 19 times a receiver, and a drag 6. Ordinary edits come to 68,000 a second, where the target is 100,000.

| of the lane's time on ordinary edits, from 975 samples | % |
|---|--:|
| the record: deflating 12, encoding rows 8 | 27 |
| the solve that ends a cut | 12 |
| encoding each edit again for the annals, and each row for its size; decoding edits | 5; 5 |
| finding the writes that no longer show | 9 |
| `Recorder::begin` | 8 |
| `still_sources`, nearly all of it walks upstream | 6 |
| making the writes | 6 |
| sorting by `settling_order` | 2 |
| the notes' ordered map | 3 |

We expected allocations to lead, and no allocator's function is among the first fourteen. Copying bytes leads, at 7%. Much of the encoding is in `extend_from_slice`, which postcard calls for each number of a priority.
The rise on ordinary traffic from 39 to 53 ms a second was not traced. One build gave 24 to 42 here by the seed, so compare such figures only on one seed, by turns.

## What to try, in order

`large` prints a checksum of all rows, corrections, checkpoints and volumes' names, so each of the first four must leave that as it is.

1. **Encode rows into one buffer for each cut,** and slice that. Each row now grows a vector from nothing. Keep an edit's bytes for the annals where they are in the plain form, and sort by a key that is worked out once. At most 15% together.
2. **Deflate a run's four volumes side by side,** by the layout's `Crew`. That takes up to 9% off the lane's clock, and no processor time.
3. **Write the record a cut behind, on another thread.** That is all 27%, and with the first would about reach the target. But `Record::write` asks the settled layout which shapes are there, and every checkpoint, loan and watcher must wait for it. The cut would have to hand over those answers with its rows.
4. **`gears_in`** goes through every gear of the layout whenever its walk gives up, as it does in a large group. That was about a tenth of an author's drafting. Keep each group's gears.
5. **A scattered move** is the worst case. Solving is 58% of a receiver's time over all kinds, led by `Parts::hang` and `list_ports`, and the author solves too. No shortcut is in sight, and the 60 ms allow a tenth of today's excess.
6. **A burst** makes a send for each edit, since the player, like `loft client`, gives the copy a turn between two lines. Give it one each millisecond. The sends' share was not measured apart.
7. **Relinking** splits and joins a group for each link. A replacement that changes only a gap could keep it.
