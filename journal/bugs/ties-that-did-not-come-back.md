# Ties that did not come back

**Found by** the model tester `t-back`, in the rules for [which shape came back](which-shape-came-back.md). In each case the user is told that the tie is left out.

**Fixed.** Ann deleted B, which was tied to A. Bob and then Cat, apart, each deleted A and undid that. Ann's undo left the tie out, where 0.2.0 had brought it back.
The A that stayed was older than the deletion that Ann's copy knew, so it was taken for a namesake. Now `Layout::shape_for` is asked first.
`a_tie_comes_back_to_a_shape_that_two_people_have_each_deleted_and_brought_back` failed before.

**Still open**, each with a test in `crates/editor/tests/editing/namesakes.rs` that is expected to fail. These rules were thought through, and neither was built.

| how it shows | cause | rule, and why not |
|---|---|---|
| After a colleague has deleted 10,000 shapes and undone that, an undo leaves out a tie to one of them. 0.2.0 brought it back. | The list of deleted shapes has no room for it, so nothing says what it came back as. | Go by the id then, as 0.2.0 did. But deleting everything and importing another file looks the same, and would tie and move a stranger with no word. |
| A neighbour that a `restore` has made as `A_2` gets no tie from another's `later` edit. | An edit's mark names only the edit that had made the shape, and the shape is then found by its id and kind. | Match by kind and values: a copy of a deleted shape would then pass for it. An exact mark needs another op. |
