# A name that was judged too soon

**Found by** [the sweep](a-sweep-of-91000-seeds.md), in about 20 seeds, such as 133430. A change of the record's size then moved seed 1336, which CI runs, onto it.

**How it showed.** Two people were told of a lost value, though a colleague had knowingly displaced it.

**Cause.** Printing each edit that named the write showed one in each seed, settled in the very cut that opened the entry. That cut found the write still a source, and watched it again.
Its replay then found it displaced. But a replay could only add to the writes that are watched.

**Fix.** A replay also takes back what the cut in hand had spared. An earlier cut's notice stays.

**Test.** `a_write_that_a_replay_finds_knowingly_displaced_is_not_lost`. Its four seeds failed before. They are seeds and no scenario, so a later change can move them.

**Cost.** A set of priorities during a replay. It was not timed. My first guess, that undo's new rule had changed what a source is, was wrong.
