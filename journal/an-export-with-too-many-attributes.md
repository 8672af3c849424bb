# An export with too many attributes

**Found by** the model tester `files`.

**How it showed.** Two drafts each added 130 attributes to a pump, and both were saved. The export was then refused whole.

**Cause.** An import makes its shapes as any author does, and an author may bring a shape to 255 attributes.

**Fix.** A new shape may have all 1,024 further attributes that nodes let one edit write. New shapes that are past that may have 16,384 between them,
which is what 65 authors can give one shape at once. The author counts before it writes any, and nodes count as they decode.

**Why a bound stays.** Finding an attribute walks a list, so an edit costs every copy the square of a shape's attributes. With no bound, one small file could stall the cluster.
An index would have to serve the four places that walk the list. Several edits would end the promise that an import is all or nothing. Neither was built.

**Tests.** `crates/formats/tests/round_trip.rs` and `crates/layout/tests/limits.rs`. `and_one_that_eighty_authors_have_crowded` is expected to fail.

**Cost.** An edit can take a copy up to 130 million more steps along that list.
