# A rejected definition's name hid the next

**Found by** seed 2000640969 of the simulator: a write was told as lost, though a colleague had knowingly displaced it.

**How it came about.** A rejected definition named the write, and then a `set` did. One step of the cut found the write still a source after the `set`, and watched it again. The next step brought an overdue tie, through which it had been displaced by then. The replay should have overruled the first step.

**The cause.** A replay forgot where a write was at its first name, unless the write was still a source. It did so for a name that does not count too, and so the `set` seemed to name nothing.

**The fix.** From level 8, an edit with only rejected definitions leaves the replay's list as it was.

**The test** is the second case of `a_write_that_a_replay_finds_knowingly_displaced_is_not_lost`.

## A rank made it count

Seed 1999155012 wanted a notice for a hidden rank on a deleted pipe. Nobody asks for those writes, so the product was right, and the plain rule now leaves them out too.
Reading that showed a fault which the checker shared. An edit that ties something to a pipe also writes ranks, so it no longer passed for one with only definitions. If it was rejected its names still counted, and a later loss was silent. Both now pass over ranks. The test is `so_it_can_if_that_edit_has_recorded_the_order_along_a_pipe`.
