# Ties that nobody could see

**Found by** [its author](../an-import-behind-a-curtain.md), who left it open.

**How it showed.** While a large import awaited its verdict, its hidden ties moved older shapes and refused definitions. At a cut-off site that lasted until the heal.

**Cause.** The arbiter accepts what is in force, so a pending definition had to be in force.

**Fix.** Such a tie is dormant: it waits, with no obstacle, until it has its verdict. The arbiter wakes it on a clone, as it already tried out freezes. A definition that is made meanwhile and clashes with it
is rejected, as a concurrent one is. The raising lock says by its gap that this rule holds, so old edits solve as they did, and the gap is used only at level 7.

| option, not built | against |
|---|---|
| Make the last edit only while the arbiter is in reach | A cut can begin just after it |
| Show the import first, and tie it with a further edit | Copies see it untied, for good if the importer dies |
| Keep the ties in a post, for a sweeper to make | Two sweepers would make every check twice |

**Test.** `one_that_awaits_its_verdict_moves_nothing_and_refuses_no_definition`, `below_level_7_ties_are_in_force_at_once_as_on_older_copies`, and the simulator's importing seeds.

**Cost.** One clone of the layout on the arbiter, for an import that is tied to older shapes. A tab of 0.4.0 that is still open shows the ties in force until the verdict.
