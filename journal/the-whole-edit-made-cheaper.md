# The whole edit, made cheaper

**Problem.** A server's trailing copy took up to 28 times a receiver's time for an edit, a paste stopped its author three times as long as a receiver, and a paste that filled an index stopped every copy at once.
The target for the trailing copy is 3 times. **It is met for pastes, relinking and scattered moves, as it was before. It is missed for deletions, drags, block moves and scattered sets.**

## Method

`loft-bench --bin large` gives a thread's processor time for 5,000 shapes with 14,800 links, in a ship of 250,000. It uses the system's allocator, where a server has jemalloc, and leaves out the writing of the record.
The machine's load was 150 to 400, and two runs in turn differed by 40%: the first such pair showed the new build as slower in almost every cell. So the two builds ran **at once on one core**, three times.
Each cell is a run's median of five, in ms. The checksum of all corrections, rows and stored bytes was the old build's in every run, and in one with `--level-7`.

| change | what it is measured on | before | after | a receiver |
|---|---|--:|--:|--:|
| definitions together | a paste's trailing copy | 45, 52, 67 | 32, 30, 47 | 21, 25, 33 |
| a loose block goes whole | a deletion's trailing copy | 250, 254, 370 | 195, 231, 289 | 12, 14, 18 |
| a repeated frame is noted once | ten frames' trailing copy | 78, 95, 112 | 69, 66, 104 | 10, 12, 17 |
| an author's definitions together | a paste's author | 64, 72, 98 | 53, 56, 81 | 21, 25, 33 |
| an index in 64 tables | the worst paste's receiver, with `--shapes 303000 --rounds 3` | 137, 115, 100 | 38, 23, 27 | |

Cells that no change touches moved by up to a quarter either way, so the third row is within the noise of one run. Reading, making and opening the ship took 3 to 5% less.

## Deleting a block

**The first prototype was wrong.** It deleted a block as a receiver does, went from 250 to 100 ms, and had the same digests. But a chapter of the annals lists each keep that a removal sets, and has each deleted shape with those keeps.
Volumes are named by their bytes and dropped by their size, so a server that left the keeps out would part from one of 0.5.0. The tracing of a lost write's winner also goes through removed links.

So every keep is still worked out. A keep makes a source of what its constraint computed, at the rank that this had, and so changes no other constraint's output or rank. All can be read from one solved layout, and the constraints can go together at the end.
That fails where a removal unlocks something, which then ranks at the removal. Those few are still made one by one. A block with a pin, an error value, a waiting constraint or a tie to the outside, or an edit that is not the latest, takes the plain way.

| try | ms, against 232 to 267 |
|---|--:|
| leave the constraints in, and ask the solver for each rank | 242. A rank costs a pass over its part, and the parts no longer shrank |
| `all_taken_by`: each rank from those of its inputs | 214 |

The seeded test against the plain way failed at its first seed: a kept text was held as a handle across a solve, which freed it. The digests and rows were equal, and only the annals differed.

**What is left is flat.** A deleted shape is described four times: as a grave with its equations spelt, in the row of what was replaced, in the chapter's notes, and in the track of keeps. Each is a few allocations for every link, and the graves are about a third.
No shortcut that keeps the bytes can reach 3 times. That needs one structured block for all four, as a stored form of a new level.

## Wide moves

A hash map for the notes of writes, sorted as it is stored, gained nothing on a drag (79 against 80 ms) and was taken out. A frame that writes what its writer's last one did now skips the notes.
The rest of a frame is five passes of about equal cost: the row, the open writes, the contests, the chapter's copy of the edit, and the writes themselves. Arrays by attribute would have to replace all of them to matter.

## The author

A run of definitions is enforced together if each holds already, names only the edit's own shapes, and adjusts only what nothing else ties. Then none can move a value or meet a gear or a freeze, so the edit and its count of moves are those of the plain way.
The prototype also took definitions that do not hold, and counted moves differently. A refusal has the edit drafted again one by one, which doubles its cost. What is left is reading each equation, and making the shapes.

In profiles, finding pipes' guests to record their ranks was 6 to 11% of drafting an import, and about 5% of a paste. It was left as it is. Turning readings on was below 1%, the least that was listed.

A copy added up all unjudged definitions at each edit, to see whether another might wait. That limit applies only while the arbiter is out of reach, so it now counts only then, and only for an edit that defines. No count need be kept. This was not timed.

## The index

Equal tables would all fill within a few percent of each other, which is one paste. So the 64 have shares from one to two, and a growth of 2% rehashes at most a sixth. An index of up to 7,168 slots is one table, so a small layout stays cheap to clone.
Opening with an eighth to spare, as the prototype did, only put the stall off.

## Not done

The record is still encoded and deflated on the trailing copy's thread. [On an idle machine](small-edits-on-cores-of-their-own.md#one-copy) that is a fifth of 6 µs an edit.
