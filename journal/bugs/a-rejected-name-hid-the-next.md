# A rejected definition's name hid the next

**Found by** seed 2000640969 of the simulator: a write was told as lost, though a colleague had knowingly displaced it.

**How it came about.** A rejected definition named the write, and then a `set` did. One step of the cut found the write still a source after the `set`, and watched it again. The next step brought an overdue tie, through which it had been displaced by then. The replay should have overruled the first step.

**The cause.** A replay forgot where a write was at its first name, unless the write was still a source. It did so for a name that does not count too, and so the `set` seemed to name nothing.

**The fix.** From level 8, an edit with only rejected definitions leaves the replay's list as it was.

**The test** is the second case of `a_write_that_a_replay_finds_knowingly_displaced_is_not_lost`.
