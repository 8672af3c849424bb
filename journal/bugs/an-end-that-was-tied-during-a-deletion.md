# An end that was tied during a deletion

**Found by** a model that reviewed changes to tests.

**How it showed.** Ann's script ties a pipe to a tank. Bob, offline, deletes the tank. Both are told that the ties are lost, but the problem list was empty, and a release went through.

**Cause.** A script's piping [gets its mounts from the deleter](ends-that-a-script-opened.md), who knew of no tie. An import is not affected: it ties only its own shapes, in the edit that makes them.

**Fix.** The tie's edit writes an anchor: a hidden text on the pipe, with the identity of the shape that its end is then on. Whoever removes the tie empties it. If that shape is gone and the anchor is not empty,
the problem list takes it for a mount. It is an ordinary write, so it merges, is stored and is digested like any other, and no format changes. Views, requests, notices and the history leave it out.

| other way | outcome |
|---|---|
| Write the mount with the tie | Tried with real clients. The end is listed. But a script that later removes the tie and moves the end gets `P ends 200 mm off A`, which refuses a release. A rejected definition would also leave a trace in exports. |
| The same, and empty it when a script removes the tie | Nothing tells that mount from the editor's, so the ends of drawn piping that a script unties would no longer be listed. |
| Have the copy write it when it hears of the loss | A script has mostly ended by then, and a copy would make edits that nobody asked for. |
| Have each copy write it as the deletion meets the tie | If the tie's author has removed it since, the result depends on the order. |

**Tests.** `an_end_without_a_mount_is_listed_if_it_is_tied_to_a_shape_that_is_being_deleted` and the five after it, in `crates/layout/tests/checks.rs`.

**Cost.** One more write for each such end. An end whose tie was rejected is listed too once that shape is deleted, as drawn piping is. An export and a copy of a listed pipe do not carry the anchor.

**Still open.** An end that was only in line with the shape when it was tied, and slid onto it later, has no anchor. Writing one then would add a look at every moved pipe to each step of a drag.
`an_end_is_listed_if_it_slides_onto_a_shape_that_is_being_deleted` is expected to fail.
So are [three more](anchors-that-stay-or-go.md).
