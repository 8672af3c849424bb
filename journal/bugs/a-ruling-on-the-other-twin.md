# A ruling on the other twin

**Found by** the simulator (seed 2800014406).

**How it showed.** Copies of honest colleagues reported a definition as accepted, and 100 ms later as rejected.

**Cause.** A ruling listed the edits that it judged by writer and time, which two clones' edits can share. The arbiter had one of them, and layouts that had the other accepted its definitions.

**Fix.** A ruling lists the blocks of 16 ops in which its definitions lie. Clones' edits start at different places, so the other stays pending until its own ruling. An entry for an edit's first block
still stands for the whole edit, which is what earlier releases logged. The copy no longer holds back a clone's acceptances. The simulator now demands exactly one ruling for each definition, where it allowed one for each twin.

**Cost.** An import of 250,000 constraints has some 16,000 entries in its ruling, or about 300 KB, where it had one. That is worked out, and not measured. An entry for each definition would be exact even where two edits lie within 16 ops
of each other, but costs 16 times as much. Those count as [sharing an identity](two-shapes-with-one-identity.md).

**Test.** `a_ruling_on_a_clones_edit_of_the_same_time_accepts_nothing_else`.
