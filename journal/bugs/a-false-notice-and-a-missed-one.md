# A false notice and a missed one

**Found by** the model tester `tab`, who was asked to break the fixes for notices. They were fixed later: see [the lock](a-lock-that-won-unheard.md), [the drag](a-drag-that-deleted-a-shape.md) and [the gap](a-new-gap-after-a-reload.md).

| how it shows | cause | test that is expected to fail |
|---|---|---|
| Somebody drags a shape offline and undoes that. A colleague deletes its follower, and she is told that she deleted it. | A claim that only repeated a colleague's value becomes `Overwrote` even if it fell because its shape is gone (`losses/review.rs`). | `a_drag_that_was_undone_is_not_told_of_when_a_colleague_deletes_its_follower` |
| A lock beats a colleague's later write while its author has no tab open. Only the colleague hears. | `moved_by_constraints` takes only writes up to her last edit's time. | `a_later_copy_hears_that_its_lock_beat_a_later_write` |

Likewise, whoever removes a constraint offline and reloads does not hear that a colleague's new gap kept it, since the editor's record of removals is in no keepsake. That has no test.
