# A number behind a null

**Found by** a model that checked exports from outside.

**How it showed.** `B.x` is out of range and shows as an error, while `B.y = B.x / 1000` is right. Once the constraint that computed `B.x` had been removed, an export imported with `B.y` as `null` too.

**Cause.** A keep can hold a number that is out of range, and a file had only `null` for it.

**Fix.** A layout file ends with an `out_of_range` line for each such number that its constraints compute from and do not compute. Every other file is as it was.
A release's digest is the hash of its file, so one that was made without those lines is still exported without them.

**What I weighed.** A field on the shape's line needs a name that no stored attribute has, and reserving one would change how old edits apply. Turning such a keep into the error value would let a removal move things.

**Tests.** `a_value_that_is_computed_through_one_out_of_range_comes_back` in `crates/formats/tests/round_trip.rs`, and `a_digest_from_before_...` in `crates/release/tests/release.rs`.

**Cost.** A fourth kind of line, which 0.2.0 refuses, and one more pass over the constraints in an export.
