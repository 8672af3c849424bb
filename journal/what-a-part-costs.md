# What a part costs

## Problem

A block of 1,500 shapes paid for the whole ship. `bench/parts.py` showed four causes.

| cause | processor seconds, at 250,000 shapes; at a million |
|---|--:|
| The problem list searched every shape, and was then narrowed | 14; 50 |
| A release made that list twice. One of a part, or with problems, made it three times | 29 or 46; over 140 |
| Each paper waited for a checkup: a clone, a replay and two digests | about 2; about 15 |
| `loft export` opened a whole copy, and then fetched and loaded the whole layout again | 3; 14 or more, in the command |

Figures are processor time, from a release build without link-time optimisation, on 32 cores at a load of 100 to 900. Each is one run. The clock meant little there, since a release's threads give way to all others.
Those marked † are from a small program with that optimisation, on the same ships, by turns.

## The whole list

It took 8.7 to 9.0 s† for 250,000 shapes, which is 35 µs a shape. Reading a shape and its neighbours once would take about 1 µs. The profile was flat: a pipe's line, its heights and what an end touches were each worked out dozens of times.

| option | † | |
|---|--:|---|
| **Each thread remembers its last 1,024 answers to nine questions** | 4.7 to 5.2 s | Chosen. Answers are under a stamp that lasts for one borrow of the layout, so nothing is ever invalidated. A tab's search and the papers use it too |
| A table of answers for every shape | | Not built. About 300 MB at a million shapes, and a tab would have to drop it at each edit |
| Rectangles packed along a curve, in place of rstar | 5.8 to 5.9 s | **A wrong guess.** It builds a quarter faster, and answers more slowly. It is in `experiments/packed-tree` |
| Threads take jobs as they come free, and not in turn | | Kept. The processor time is the same. On the crowded machine the clock went from 6.7 s to 1.6, since no thread waits for a starved one |
| Keep the list up to date from what changed | | Not built. The solver does not list a ripple's values, and nothing records what a problem has read |

Remembering each pipe's row was 6% of the profile, and its gain did not show through the noise.

## A part's list

A problem concerns a part if it names one of its shapes. But it is found from its first shape, which may be outside. So the search needs every shape that could name one of the part's.
That is all piping within four steps, by ties or by place. One pass over all shapes adds those that name from afar: by a mount, as a double, through a freeze, or as a shape that a run passes through.

It takes 0.35 s† in place of 9, and 1.2 s† at a million. Nearly all of that is the index and that pass, so it still grows with the ship.

A new kind of problem could look further, and be missed. So a seeded test spoils ships at random, and holds the search round each single shape against the plain one, which has no index. The editor's seeded tests check the same of their states.

## Vouching for a paper

A paper is written from the settled layout, and the checkup shows that this is not damaged, by holding it against the live one.

| option | |
|---|---|
| Skip it for a part | A weaker promise |
| Keep the last checkup's result for a while | Damage since then would pass |
| A digest of the part | It must cover all that the paper reads, which includes neighbours and rows |
| **Write the paper from both layouts, and compare the bytes** | Chosen. It covers just what the paper reads. If they differ, by damage or by an edit, the checkup runs as before |

A clone of a million shapes takes 0.75 s†, which is longer than the paper. So a part of up to 5,000 shapes is written on the layouts themselves, both at once.
While somebody changes what the paper shows, it costs what it did, and two small papers more.

`loft export` now asks a server for a part. Sheets could then have had the server's fonts. So it asks for the built-in font only, and fetches the whole layout as before if the file lacks a letter or anything else.

## A release

The leader looked at its live layout first, so that a refusal would store nothing. For the whole layout that look costs about as much as the point. It now looks first only if problems stopped its last such release. The price is one stored state, for an hour, at the first refusal.
It also keeps the list from its own finding, so problems no longer cost a third search. For a part, both looks are searches of the part.

## Figures

Seconds at the server, and after a + in the command. All papers had the same bytes from both builds, and the part's release at 250,000 the same digest.

| | 250,000: before | after | a million: before | after |
|---|--:|--:|--:|--:|
| problems of a part | 13.9 | 1.1 | 51 | 1.7 |
| problems of all | 13.8 | 8.0 | 50 | 40 |
| bill of a part | 2.3 | 0.7 | | |
| cut list of a part | 2.9 | 1.7 | 18 | 2.7 to 3.2 |
| spools of a part | 2.7 | 1.4 | 18 | 8.8 |
| CSV of a part | 2.3 + 2.6 | 0.4 | 73 + 14 ‡ | 1.6 |
| sheets of a part | 3.2 + 3.5 | 1.3 | 114 + 24 ‡ | 4.5 |
| bill of all | 12.4 | 8.3 | | |
| layout file of all | 4.4 + 5.5 | 2.3 + 4.4 | 39 + 27 | 17 + 28 |
| release of a part | 46 | 16 | over 140, and timed out | 70 |
| release of all | 29 | 13 | over 140, and timed out | 60 |
| freeze of a part | 1.5 | 2.0 | 14 | 3.1 |

‡ These probably include repeats after time limits, which a free machine would not have had. A server's figure has all else that it did meanwhile, which may explain the freeze's 14.
Even at that load, a block's cut list at a million shapes took 1.9 and 2.4 s by the clock, and its sheets 4.4.

## The generated script

On a ship with a specification, its drags left hundreds of `short` problems: a unit's valve has about 25 mm to spare behind its reducer, and was dragged up to 140 towards it. Those drags now keep to the far side, and a script ends with none.

Passing problems remain, since people drag units that others have untied for a moment. That race is the point of the script, so it stays. On 20,000 shapes, 8 of 34 moments had no problem with `--flat`, and 7 without.
Beside that load at full size, 7 or 8 problems were listed at a time, and both releases that were tried were refused. The machine's load was 700, so each had time for few looks.
A clear look says little of the point that follows it seconds later. Going straight to the next point while the problems keep changing should do better, and would store more states. It was not tried.

## What stands in the way

- **A part's release still lists and digests the whole layout, on every server.** Servers compare those findings byte for byte, with 0.5.0 too. A point that names its part would end that, and needs a new message.
- **The index is built for each question.** It is half of a block's cut list at a million shapes, and most of that is one thread. Building it by tiles, as they are asked for, was not tried.
- The whole list is still 20 µs a shape. Fittings are far from their pipes in the order of slots, so each one's contacts are worked out about three times.
- A release's papers load its whole snapshot, and a freeze clones the layout.
- With `--without`, a part's paper still clones the interim. A release after a long cut was not timed again.
