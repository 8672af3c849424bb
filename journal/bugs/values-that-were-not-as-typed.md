# Values that were not as typed

**Found by** the model tester `t-web`, in plain use.

| how it showed | cause | fix | test |
|---|---|---|---|
| With `A.h := A.area / A.w`, typing 100 saved 117.143 and rewrote the area. A drag of 50 mm went 71.429. | Any further number in a one-way formula was taken for a rider's offset, and its effect for linear, from one rounded sample. | An offset is a number that is added or subtracted. Any other formula locks its output. A typed value is tried first, and refused if it does not come out. | `a_computed_value_is_set_as_typed_or_not_at_all` |
| Distribute misplaced shapes beside a pipe, and reversed an inner one. | It took a pipe's start for its centre. Align had the right term. | Both use one. An inner pipe has both ends tied, half its length from its place. | `pipes_are_distributed_by_their_centres_and_keep_their_lengths` |
| The copy of `P.level := (P.y1 + P.y2) / 2` showed its original's level for good. | A paste shifts an equation so that nothing in it changes but positions. | A formula for a further number stays as it is, as one for a text did. | `and_one_that_reads_several_into_a_further_attribute` |
| When a sign-in ended, a tab said that all was saved, though a closed tab's edits waited. | It counted only its own. | It counts both, as signing out does. | "a sign-in that ends tells of the edits that another tab has left" |

Each failed before its fix. **Cost:** a shape whose formula scales its offset can no longer be dragged. Set the offset in the inspector.

**The third fix caused a worse bug,** which the model tester `t-pipe` found: a position that read such a number was shifted twice. A paste now tries its readouts first, and counts how far each has changed
when it restates what reads them (`what_reads_such_an_attribute_moves_with_the_copy_and_no_further`).

I first meant only to check typed values, and to leave drags alone as being in plain sight. The tester then showed one that overshot.
