# Branches

A piping lead could not try a change, or have it reviewed, before every colleague saw it. Working offline had no discard, and
nothing to show. Edits that a copy handed back were a list of JSON lines to download.

## What a step holds

| option | why not, or why |
|---|---|
| Edits, sent later with their own priorities | They lose to all newer work, without a word, and their keeps are from a layout that has moved on. |
| One `Difference`, from the start of the branch to its view | It aims at every value that rippled, 40,031 for one bulkhead, and each would clash with any nudge. It needs the old layout too. |
| **Requests by origin, each with the live value that it replaced** | A bulkhead is one write, and its ripple is worked out on today's layout. |

A first sketch read the steps off each edit's ops. But `set` lets a current source beat the values named with it, and a batch of
two `set`s does not, and their ops look alike. So a step keeps the requests' grouping. Only shelved edits are read from ops.

A move is kept as where it went. As a distance, a colleague's same fix would be made twice.

The replaced value is the live layout's, and only the first for each attribute counts. The view's value would not do: a drop writes
followers that the drag's frames have moved already. Nor would the last: dragging again would hide a clash that nobody had seen.
A definition notes the terms that gave way to it, which the first version forgot.

A new shape gets its origin on the branch, and keeps it when published. So later steps and comments find it, before and after.

## The view

It is a clone of the live layout, with the steps made on it. Cloning again for each live edit would take 0.3 s on the ship in a
tab. So the steps are dated a century ahead, and live edits are merged beneath them, at the cost that they have on any copy.
That is exact for writes. Keeps, verdicts and what no longer fits are not, so the view is also laid afresh: at a sync, and
otherwise every 100 µs a shape (25 s on the ship). A comparison always lays afresh. The price is a second layout in memory while a branch is open.

An undo that was only recorded would hold its values still, and clash. Dropping a write that is back at its first value is
wrong: move A, then put its follower B back, and B's write is what holds A. So the view is laid without the last gesture, and
the gesture goes only if the result is the same.

## Publishing once

Steps are posts, so one edit makes the changes and removes the steps. A repeat finds none, even after a take-back. Two sites
that cannot see each other's edit meet in the register, by the code for repeated imports. The key is the identity of the
branch's last ending. A key from the steps would differ between sites that see different steps, and both would publish those that they share.

Publishing without the arbiter would work in a cut, and leave doubles of every new shape if both sides did it. A branch can wait.

## Edits that cannot be sent

The copy posts them as a step before its journal next changes, which made the page's list, its panel and its handshake with the
worker needless. Edits that are set aside still wait in the journal, since some may have been saved out of sight. Their branch
only shows them, and asks before it is published.

## Figures

The ship of 250,000 shapes, three servers of a development build, Chromium, and 32 cores at a load of about 100. Wall time, in seconds.

| | a bulkhead that moves 30,570 shapes | 1,002 steps: 30,000 shapes moved, 2,000 deleted, 87,141 altered |
|---|---|---|
| opening it in an open tab, three runs | 0.25, 0.35, 0.42 | 1.00, 0.46, 0.96 |
| then its review | 1.4 to 1.8 | 2.1 to 2.6 |
| an undo, one run | 1.1 | |
| `loft branch compare`, with its sync | 1.4, 1.5 | 2.1 |
| `loft branch publish`, one run | 1.4 | 2.8 |

The tab's WebAssembly memory was 438 MB after all that.
