# Edits say which gesture they belong to

## The problem

The history took one writer's numbers, at most 0.6 s apart, for a drag. A drag with pauses was many entries, and two quick nudges were one. An undo restores which attributes are
sources, so undoing the drag of a vessel wrote its pipe's end: the vessel's history ended at a place where it was not, and the pipe's had an edit that nobody had made.
A cancelled drag was listed at a place where the shape had never been left.

## The op

`Gesture { number, role }` costs an edit 3 bytes, or 4 from a tab's 128th gesture on.

| other ways | why not |
|---|---|
| The time or number of the gesture's first edit | The author would have to remember it, and the API's authors keep nothing between calls |
| Numbers that wrap at 128, with "consecutive edits" as the rule | Built first. The history indexes each batch by itself, and cannot tell what is consecutive. A cancellation would have hidden an old drag with the same number |
| A wrapper around a request | Everything that looks into batches would have had to learn of it. As a batch's last item it passes through unnoticed |

Thinning still goes by time for edits that name no gesture. It only saves room, and scripts' drags would otherwise never be thinned.

## Listing an undo truly

The undo has to appear on the shapes that its step set, and nowhere else.

| | |
|---|---|
| The undo names the gesture that it undoes | An undo is often partial, so the history would list values that were left alone |
| It carries the values as notes | Computed values would travel, and could differ from what the edit does |
| **It writes them, below its other writes, and marks those as incidental** | They are ordinary writes, which the trial checks like the rest |

Those writes of followers made a colleague's undo look like a chosen value, which blocked one's own. Exempting every follower that an undo had written was too wide: seed 817 of the
two-person test wiped a typed value. Only the writes that the undo itself names are exempt.

If a colleague's lock keeps Esc from putting a value back, the drag is not called cancelled, and is listed.

A write is marked as overridden unless it was named by the time of whatever replaced it. Counting later names too, as the inbox does, unmarked writes that had indeed been replaced unseen.

## What a gesture replaced

The trailing copy gives one row for each edit that replaces something which is not its own gesture's. So 200 frames give one row, a colleague's write in between adds one, and so does
a cancellation. Gathering a gesture's rows into one was dropped: nothing says that a drag has ended, and rows in the order of settlement can be taken back even where two drags overlap.
A seeded test takes 150 layouts back through 60 gestures each, and compares every value and direction of flow. It found the keep of a constraint that one edit both defines and removes.

At first these rows shared the record's budget with graves. Seven server scenarios with small disks failed, since edits that name no gesture each give a row, and the record's budget
does not follow the free space. They now get an eighth of what past edits do, and go before any grave.

An overdue write that is outranked replaces nothing, so it has no row, and the row of the later write still has the one before both.
