# An export with too many attributes

**Found by** the model tester `files`.

**How it showed.** Two drafts each added 130 attributes to a pump, and both were saved. The export was then refused whole.

**Cause.** An import makes its shapes as any author does, and an author may bring a shape to 255 attributes.

**Fix.** A new shape may have all 1,024 further attributes that nodes let one edit write.

**Tests.** `crates/formats/tests/round_trip.rs`. One is expected to fail: five authors who each add 205 at once still make a layout whose export is refused.
That limit bounds what an edit costs every copy, since finding an attribute walks a list.
