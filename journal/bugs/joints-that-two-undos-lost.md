# Joints that two undos lost

| | |
|---|---|
| found by | The model tester `yard` |
| how it showed | Two people undid one deletion across a cut, and 96 joints were gone. After an undo that left joints out, pipes 250 mm apart were no problem. A shape could not be deleted together with its double. |
| cause | One person's shapes kept the ids while the other's constraints were accepted, and the doubles were deleted with the only joints. Undo emptied every mount that the deletion had written. Deleting the first shape renamed its double within the batch. |
| fix | Doubles wait for their verdicts, and the edit that deletes them gives the first shapes the ties that they lack. A shape whose joint stays out keeps, or gets, its mount. The newest shapes are deleted first. |
| test | `sparing.rs` |
| cost | Doubles stay in view until the arbiter has answered. |
