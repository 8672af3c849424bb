# A lost move of a datum stopped both clients

**Found by** a model tester, with `a-lost-move-of-a-datum-stops-both-clients`.

**How it showed.** One move was lost to the deletion of a shape with 10,000 ties. Both clients applied no edit for 23 s, and `loft inbox` timed out at every try.

**Cause.** A notice's `restore` is rehearsed. A batch is solved before each definition, to find the writes that it displaces, and each of those solves turned the whole star. That was meant to stop after 20 million changed attributes, but these solves changed none. A batch of links to one label was quadratic for the same reason.

**Fix.** The solver counts its steps. Once a batch has cost as much as a walk over the layout, it notes every source and solves no more for that, nor for gears that are not near. The API rehearses on a clone by the number of pieces, where it went by entries, so other requests do not wait.

**Test.** `stars.rs` in the tests of `authoring`, which counts steps.

**Cost.** In such a batch, the count of definitions that move something is approximate sooner. Ties in a group that has a gear still take a solve each.
