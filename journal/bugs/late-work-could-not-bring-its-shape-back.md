# Late work could not bring its shape back

**Found by** a model tester, with `leads-late-work-cannot-bring-its-shape-back`. The manual admitted half of it.

**How it showed.** An offline edit named a shape that had been deleted many deletions ago. Its entry called the shape `deleted~…`, and restoring it was refused.

**Cause.** The record keeps deleted shapes within a sixteenth of the disk budget, and nothing else was asked.

**Fix.** The API's inbox asks the history, which has a quarter of the budget and keeps each shape's making and writes. A release would have solved values, but only if one was made at the right time, and loading it takes seconds.

**Test.** `late_work_brings_its_shape_back_from_the_history_once_the_record_has_dropped_that`.

**What is left.** The shape has the values that were last written and no constraints, so its entry is not `sure`. The editor and `loft client` read the record alone. Nothing helps once the history has forgotten the shape's making.

**Cost.** Listing such an inbox searches the history for up to 64 shapes, and gives up on that after 3 s.
