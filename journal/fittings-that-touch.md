# Fittings that touch

## The problem

A [seat](a-seat-is-one-distance.md) counts from the nearer end of its pipe. A valve at the middle has a flange on each side of that, so a stretch put a piece of pipe into a bolted joint, with no problem. The middle is where most people click.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | outcome |
|---|---|
| a constraint between the two seats | neither could be dragged away, and a seat that changes ends breaks the sum |
| every seat counts from the start | the flange against the far tank is left behind |
| only list two that touch and count from different ends | the problem goes at the very stretch that does the harm |
| a check between the two | a rule with `w` or `h` names an axis, so it is wrong after an unseen turn. One that says that their boxes touch names none, but lets 66 mm pass between two valves of 160 at 45° |
| a number that all of a row share | deleting the valve leaves two flanges of one row apart |
| **one end for a row, and each names the one before it** | chosen |

The shared end does the work for any stretch, by a script or an unseen colleague too, and costs a frame nothing. A newcomer takes its row's end, so that what a colleague is putting on the same row agrees. The name is for what is left: an unseen drag, two rows that are joined while one grows, and a tee that follows its branch. It has no axis, and goes with its shape as a mount does. A name whose shape is gone says nothing until that is back.

The editor works both out when a gesture ends, from the pipe before and after, beside the ranks. So placing, pasting, dragging, typing and a stretch that brings two together need no code of their own. It also carries a seated fitting after a tee, which shows only at the drop.
An old offset counts from the middle, so old fittings that touch get their seats together.

A script that stated two seats from different ends was at first only told while they touched, so its next stretch parted them unlisted. Its edit now writes the name itself, which also holds against a colleague's unseen stretch. A hidden record, like the ranks, would have needed its own way through restores, copies and files. An editor's edits are left alone: its undo knows only what it asked for, and it names its rows when the gesture ends.

The test of two people's gestures now measures every pair that touched, and needed no new gesture to fail.

Its leave for an undo at first covered any pair that had ever been apart, at any gap. Now they must be back at a gap that they once had.
