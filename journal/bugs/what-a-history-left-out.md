# What a history left out

**Found by.** The model testers `operator`, `papers` and `yard`.

**How it showed.** A shape's history omitted a rule that went with another shape, the removal of a rule whose definition had
expired, a deleted shape's `~` id, and a backup's own verdicts. Folding listed one drag many times, hid typed texts, and repeated
a drag on the next page. After an undone deletion, a comparison said that a moved block had not moved.

**Cause.** A rule's row did not name its other shapes, and expired with its definition. Frames had to write the same attributes,
within a second. A page went on from a drag's last frame. A comparison matched a remade shape only if every value was equal.

**Fix.** A rule's row names its other shapes, and outlives the retention until its end does. Frames are numbers at most 0.6 s
apart, and their values are merged, in thinning too. A change has the time of its first frame. A remade shape is matched if its
kind and texts are equal. Two rows with one key and priority, from a fork, are both kept.

**Test.** Four tests in `crates/history/tests/history.rs`, and `a_shape_that_takes_the_id_of_a_deleted_one_…`.

**Cost.** The history's format is 2 and the backup's 3. A constraint's rows are about twice the size, and stay for as long as it
does. [Records from 0.2.0](a-history-that-claimed-too-much.md) needed more.
