# A name that was judged too soon

**Found by** [the sweep](a-sweep-of-91000-seeds.md), in about 20 seeds, such as 133430. A change of the record's size then moved seed 1336, which CI runs, onto it.

**How it showed.** Two people were told of a lost value, though a colleague had knowingly displaced it.

**Cause.** Printing each edit that named the write showed one in each seed, settled in the very cut that opened the entry. That cut found the write still a source, and watched it again.
Its replay then found it displaced. But a replay could only add to the writes that are watched.

**Fix.** A replay also takes back what the cut in hand had spared. An earlier cut's notice stays.

**Test.** `a_write_that_a_replay_finds_knowingly_displaced_is_not_lost`. It was four seeds at first. Three searches of random scripts did not find the case, since all made their cuts in one step.
Printing where one seed spared the write showed what it takes: an edit that is on time in one step, and an overdue one in the next.

**Cost.** A set of priorities during a replay. It was not timed. My first guess, that undo's new rule had changed what a source is, was wrong.
