# More that a revised export hid

**Found by** the model tester `t-browser`.

| how it showed | cause | fix |
|---|---|---|
| An export that was added beside its original had pipes mounted on the original's shapes. | Ids that were in use were changed in equations only. | They are changed in mounts too. |
| A box made an ellipse, a dashed pipe, and a move to the layer with no system passed with no note. | Only three stencils were compared, Loft's own pipes were excused, and that layer counted as no layer. | Every symbol is compared with what an export draws. The two exceptions are gone. |
| A pipe that was disconnected stayed tied, with no note. | Only new connections were looked for. | A pipe is reported if an export would give it more connections than it has. |
| In the editor, a part list replaced a value that a colleague had just typed on a tied label. | Only the attribute's own write was looked at. | So are those of the sources that it follows. |

**Tests.** `crates/exchange/tests/files/revisions.rs`, and `an_import_is_not_made_over_...` in the editor's tests. That one expected the tied value to be replaced, with both people told. It now expects a refusal,
and that both are told if the colleague's edit comes later.
