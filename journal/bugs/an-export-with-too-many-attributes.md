# An export with too many attributes

**Found by** the model tester `files`.

**How it showed.** Two drafts each added 130 attributes to a pump, and both were saved. The export was then refused whole.

**Cause.** An import makes its shapes as any author does, and an author may bring a shape to 255 attributes.

**First fix, since removed.** A new shape could have the 1,024 further attributes that nodes let one edit write, and new shapes past that 16,384 between them.
The bound stayed because finding an attribute walked a list, so an edit cost every copy the square of a shape's attributes: up to 130 million steps.
It only moved the fault. Eighty authors who add 205 each still made a layout whose export was refused.

**The rule.** Merging can reach any number, so an import must take any number. An edit is bounded by its bytes and ops alone, and a list past 64 has an index
(`crates/layout/src/shapes/index.rs`). The four walks use it: by field, by name, by attribute, and to the place of an insertion.

| option | verdict |
|---|---|
| an index past 16 | About 100 bytes for each attribute, against 20 in the list. Shapes with 15 to 30 attributes are ordinary data, and would pay that |
| **past 64** | A walk of 64 is still a few cache lines, since a loaded list is contiguous |
| a count in each shape, to know when | Four bytes a shape. Insertions already walk the list, and loading knows the length from the slots |
| several edits for one import | Ends the promise that an import is all or nothing |

**Left.** A layout that merging has taken past 256 MiB does not import either. That limit is memory's, and is stated.

**Tests.** `crates/formats/tests/round_trip.rs`, and `crates/layout/tests/limits.rs` with 200,000 attributes on one shape.
