# What a drawing says, and Loft drops

**Found by** the model testers `files` and `papers`.

**How it showed.** An export that was revised in draw.io was "left out, since the layout has them already". A newly connected end was not tied. New data, layers and
stencils were ignored, and pasted cells lost their locks and checks. In other drawings, a bore of 1,200 or -50, a dashed signal line, a hidden label, a missing group, a
lettered list and a route of Loft's own choosing all passed with no note.

**Cause.** Loft's pages were matched by ids alone, and its own data won over whatever else a cell said. `Piece::set` said that a value fitted even when it kept another.

**Fix.** `set` says whether the piece has the value afterwards, which reports every contrary datum at once. A connection is tied if no carried constraint names both shapes.
Cells carry their constraints wherever they are pasted. An end that is connected to an invisible box is also tied to the pipe that it touches there. The rest are notes, among them one for runs that are drawn on top of each other.

**Why a revised export is not added beside the old.** Nothing in the file says which side changed, so an untouched export of a layout that has moved on would be added a second time, whole.

**What I had wrong.** I counted only constraints between two shapes as tying a connection, so an untouched export came back with one more. The model tester `desk` found that, and
that an emptied label still counted as "there already". A shape that was deleted in draw.io still does, since an export of a region lacks shapes too.

**Not done.** Routes are not made equal to draw.io's, only reported.

**Tests.** `crates/exchange/tests/files/revisions.rs`.
