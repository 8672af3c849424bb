# A drag just before a reload

| | |
|---|---|
| found by | The model tester `t-name` |
| how it showed | Somebody dragged a shape and reloaded at once. A colleague's offline move then replaced theirs, and they were never told. |
| cause | A tab puts its keepsake off until its edits have paused for 0.2 s, so the stored one was from the drag's first step. The next tab took the later steps for somebody else's. |
| fix | The end of a drag makes a keepsake that was put off due at once. |
| test | `a_keepsake_is_due_as_soon_as_a_drag_ends` in `crates/wasm/src/losses.rs` |

**Still open,** with a test that is expected to fail: other quick runs of edits, such as a held arrow key makes, have no end to go by.
A keepsake after each would mend that, but has every claim reviewed each time, and was not tried.
