# An end that was tied during a deletion

**Found by** a model that reviewed changes to tests. It is open.

**How it shows.** Ann's script ties a pipe to a tank. Bob, offline, deletes the tank. Both are told that the ties are lost, but the problem list is empty.

**Cause.** A script's piping [gets its mounts from the deleter](ends-that-a-script-opened.md), who knew of no tie. An import is not affected: it ties only its own shapes, in the edit that makes them.

| way | outcome |
|---|---|
| Write the mount with the tie | Tried with real clients, by adding that write to the script's edit. The end is listed. But a script that later removes the tie and moves the end now gets `P ends 200 mm off A`, which refuses a release, with no colleague involved. |
| The same, and empty it when a script removes the tie | Nothing tells that mount from the editor's, so the ends of drawn piping that a script unties would no longer be listed. |
| Have the copy write it when it hears of the loss | A script has mostly ended by then, and a copy would make edits that nobody asked for. |
| Work it out in the layout | A constraint that has gone leaves no record of its shapes. Keeping one changes the snapshot, the digest and the export. |

The first would make plain scripts fail, to mend a race of which both sides are told. So it is left to the script.

**Test.** `an_end_without_a_mount_is_listed_if_it_is_tied_to_a_shape_that_is_being_deleted` is expected to fail.
