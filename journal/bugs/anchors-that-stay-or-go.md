# Anchors that stay or go

**Found by** the model tester `t-pipe`, in [the anchors](an-end-that-was-tied-during-a-deletion.md) of ends that have no mount.

**Fixed.** An open end left the problem list if its pipe was deleted and that was undone, since a new shape gets no hidden attribute. The undo now makes the pipe with a mount for each anchor to a shape that is gone.
`an_open_end_without_a_mount_comes_back_with_its_pipe` failed before.

**Still open**, each with a test that is expected to fail. These rules were thought through, and none was built.

| how it shows | cause | rule, and why not |
|---|---|---|
| Two people who are apart each remove one of an end's two ties. Once the shape is deleted, the free end is listed. | Each removal sees the other tie, and keeps the anchor. | Empty it at any removal: an end that one tie still holds would then be missed, which is worse than a problem that can be accepted. Empty it at the deletion: that has to search every pipe, and would hide an end whose tie was rejected. |
| An end that is tied in one direction slides off while the shape is deleted unseen, and is listed. | A move writes no anchor. | Write one: each step of a drag would have to look at every moved pipe. |
| After **Bring it back** and an undo, the end is open and not listed. | The undo removes the ties, which empties the anchor. | Keep the anchor if the same edit deletes the shape: undoing a new tank and its tie would then list an end that was always free. The step would have to remember the old anchor, which no request can write. |
