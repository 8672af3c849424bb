# Rulings from 1970

**Found by.** The model tester `operator`, on real processes.

**How it showed.** After two backups with only a verdict between them, a server's history lost the rejection, and said that edits
up to 1970 may be forgotten.

**Cause.** A segment's age was that of its newest edit, and 0 if it had none.

**Fix.** A rejection counts with its definition's time, and upkeep gives a segment with no time the present one, also one that an
earlier release wrote.

**Test.** `a_segment_of_nothing_but_rulings_is_kept_as_long_as_any`.

**Cost.** Such a segment is written twice.
