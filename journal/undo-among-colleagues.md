# Undo among colleagues

## Problem

Undo must take back one's own gesture without wiping anybody's later work, and two people who drag one shape in turn must both
be able to undo. Copies keep no history, and a write can move things that it does not name.

## Options

| option | verdict |
|---|---|
| Write the old values back | Wipes a colleague's later move. |
| Undo a move by the opposite move | Never blocks, but shifts a shape that a colleague has since put exactly where they want it. |
| Take a value back only if my write still has the highest priority | A colleague's undo is a newer write, so mine would stay blocked for ever. It also misses a colleague who moved the group from its other end. |
| Take a value back only if it still shows what I left | Built. A blocked step stays in the list. |

Steps name things by id, not by identity, since undoing a deletion makes a new shape. Undo is recorded by the same code as any
edit, and that record is the redo step.

## What the seeded test found

One person, 25 random gestures, then undo all and redo all, comparing every value at every step. Seed 21 failed: "same size"
shrank a tank, which moved the pipe on its right. By the time of the undo the pipe was the source, so writing the old width back
moved the tank instead. We had assumed that restoring what a step wrote restores what it moved. That holds only while
priorities are as they were.

A step now also notes the attributes between which its ripple chose, up to 128. If nothing near it has changed since, undo checks
them, and writes them back if need be. The first version of that broke redo, because the correcting write took the wrong
intermediate value as its "before". That passed 300 seeds. A longer run failed at seed 2290, in a redo, and passing a step's
anchors on to its reverse fixed it. 12,000 seeds then passed, and 301 run in the tests.

## Unsaved edits and several tabs

A journal for each tab needs a way to tell a dead tab from a live one. Web Locks does that, but only on secure pages, and a yard's
server is often plain HTTP. Resending is harmless, so all tabs share one store, and a new tab delivers whatever it finds.
Entries can then repeat edits or come out of order, which would make a writer's later edit hide an earlier one, so they are sorted
by priority on the way in.

## Whose work is it, once undo has rewritten it?

Undo spared a new shape if another writer had last written to it. But undoing my relabelling writes the colleague's label back as my
edit, and the next undo deleted the shape. We considered recording who owns each value that undo writes. It is simpler to ask nothing about
writers: my later steps have all been undone by then, so whatever differs from the shape as it was made is somebody else's. The price is
that a shape is also spared if a colleague only dragged it along by a tie that has since gone.

Comparing values alone fails the other way. If a colleague ties my shape to theirs where it stands, my value is unchanged, and taking it back
drags theirs. So each step keeps the writer table from its start, and a value that follows a constraint which the step had not seen is left.

Two people who undo one deletion while apart cannot be stopped. The later shape shows a derived id, so its author's tab can tell, and removes it.

The two-person seeded test (see [who had seen what](bugs/who-had-seen-what.md)) found that undo moved a colleague's value by 0.001 mm in two
ways, both through an equation of three terms that rounds. At seed 882 a restored constraint had to flow another way, since one term had been
locked. At seed 527 writing all the anchors back left the rounding on the wrong term. At seed 7298 a restored constraint took its first
follower again, which was by then a colleague's source, so it now comes back flowing as it last did. At seed 7329 undo had made a colleague's
constraint again as its own, and so took it for harmless. Constraints therefore do need a record of whose they first were.
