# Who had seen what

## Problem

A copy looked at each own edit once, 300 ms after it was saved, and called it overridden if another writer held the value then.
In trials of 07f9269 a drag that went on half a second longer went untold 15 times in 16. A returning laptop told nobody. The same
timer also blamed a colleague who had seen the edit and answered quickly.

Half of the question needs no help. An edit that arrives after mine was made is one that I had not seen, and if it has the lower
priority it had not seen mine either. So the winner can always tell. The loser cannot: a later edit that arrives after mine is saved
may or may not have seen it.

## Options

Only the last was built. The others were rejected by reasoning.

| option | verdict |
|---|---|
| A longer timer | No length covers a laptop, and each blames work done in turn. |
| The edit carries how far its author's feed had got, as one time | A cut-off site's feed is current, and still lacks the other sites' edits. |
| It carries the author's version vector | Exact, but a number for each server on each edit, and the API's edits have no copy behind them. |
| The winner sends a note | The winner may be a script, or a tab that has closed. |
| It names the wish at whose step its attribute was taken | That is often the definition, and not the write that gives way. |
| It names the edits whose writes it did displace | Built. |

The author finds the sources behind what it writes, one step for each body, and after solving keeps those that fell. Each edit is named
by its age and one byte of its writer. Shapes' first values are never named, since nobody can name a shape without having seen them.
So a first touch of an imported shape costs nothing, the step of a drag that takes over from a colleague costs 7 bytes (measured, for
an edit an hour old), and its later steps cost nothing. It is one more kind of op, so stored edits decode as before. An unsaved edit from
07f9269 names nothing, and so may be reported as overwriting what its author had in fact seen.

A drag's steps are worked out from where it began. Its author's copy has applied a colleague's write a few milliseconds later, but the
hand has not. Naming by what the copy holds would miss the very case in the trial, so a gesture keeps the writer table from its start.

## Finding the fallen

A write can fall to an edit of another shape, so looking up each incoming write is not enough. A copy instead reviews its own standing
writes, every 100 ms, or 100 µs for each if that is longer. An edit that names one of them, or deletes its shape, is dealt with at once, between two solves.

`cargo run --release -p loft-bench --bin watching` merges 500,000 two-write edits into 250,000 untied shapes, with 2,000 own writes watched.
These are the best of 7, on a machine with a load of about 100 on 32 cores, so they are rough.

| this copy has | ns an edit | µs a review |
|---|---|---|
| made no edits | 233 | 2 |
| made edits before these | 278 | 251 |
| made an edit after all of these | 366 | 223 |

A second run, at a load of 138, gave 308, 340 and 475 ns. The last row applies only to edits that were in flight when an own one was made.

## What the seeded test found

Two people, 59 random gestures, undos and redos, going offline at random, beside a layout that has every edit at once.

| seed | what was missed |
|---|---|
| 338 | We had assumed that only sources can be lost. A value that is typed and then tied is still its author's, and another write of it went untold. |
| 1691 | A colleague's late definition can join their older write to my newer one. |
| 2161 | My own write can fall to my own later one, through a tie that I had not seen. Only the loser can know that, and the test accepts it. |
| 5121, 5270 | A tied value becomes a source again when its tie goes, which was noticed only at the next review. |

Seeds 0 to 9,380 passed, and 2,500 run in the tests. Seed 9381 failed, and was [mended later](../trying-to-break-a-ring.md). A redo ties a colleague's value, which
it has seen, to another shape, and that colleague meanwhile locks the other shape elsewhere. Their value moves, and since the redo named it,
nobody is told. Telling would need a name to say whether its author saw the value change, or only saw it become a follower.
