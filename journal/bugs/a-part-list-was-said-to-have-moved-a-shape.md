# The activity said "moved A" of a part list

**Found by** a model tester. The list changed two part numbers and a pipe's bore, and nothing's place.

**Cause.** A bore counts as a size, so the verb was "moved". Its shape was the first that had changed in any way.

**Fix.** A change that sets bores and no position or size is worded by what it set. The count `moved` is as it was.

**Test.** `words_name_the_subjects_once_and_count_the_rest`.
