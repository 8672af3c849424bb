# A restore that did harm

| | |
|---|---|
| found by | The model testers `clients`, `solver`, `tabs` and `together` |
| how it showed | A loss's `restore` wrote to another shape, changed what a constraint adjusts, or was refused whole. A partly failed one looked like a success. A value being typed landed on another shape. |
| cause | Losses and text boxes held shapes by their shown ids, which can pass to others. The edit was worked out when the shape was deleted, and never compared with the layout again. A constraint's `computes` was dropped where only one term is adjustable, though it had chosen that term. |
| fix | Shapes are found by identity when a loss is reported, when it is taken back, and when typing is entered. `Layout::refit` fits the edit to the layout as it is, for the client and the editor alike. Taking back checks the values afterwards. |
| test | `restoring.rs` |
| cost | The client's event has a new field, `later`. When a different shape of the same kind has the id, the editor has to ask. |

The first fix guessed from values whether that shape was the deleted one again. The model tester `desk` made it wrong both ways: it overwrote a stranger, and doubled a shape
that was back already. It also found that a restored constraint pulled a later value back. The parts are now rehearsed, and made as one edit.
