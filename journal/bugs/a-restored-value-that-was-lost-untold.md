# A restored value that was lost untold

**Found by** a tester, with `a-restored-value-is-lost-again-untold`. A value came back with its shape, a colleague's concurrent write moved it through a tie, and no inbox said so.

**The cause.** Whatever an edit writes to a shape that it makes counted as a first value, and those are not watched.

**The fix.** In an edit that restores an entry, a write after the shape's origin is watched, from level 7. Authors name such writes at any level, since a name for an unwatched write does nothing.
Making the restore two edits would have needed no rule, but a copy could then show the shape without the work.

**The test.** `a_restored_value_is_lost_again_to_an_edit_that_had_not_seen_it_and_to_no_other`, which shows the old result at level 6.

**Cost.** A client of 0.4.0 that outlives the raising of the level names no such write, so its knowing change gives a needless notice.
