# A new gap after a reload

| | |
|---|---|
| found by | The model tester `tab` |
| how it showed | Somebody removed a constraint offline and reloaded. A colleague had changed its gap, which kept it, and she was not told. |
| cause | Only the editor remembered the removal, and only the colleague's edit showed that it had been removed twice. A later tab has neither. |
| fix | The watch holds the last 100 removals, and hands on those that it has not told of. A layout lists the constraints that an edit removed when they were already gone. |
| test | `and_so_does_their_later_copy_once` |

If the two removals meet only inside a patch, no layout lists the constraint. That is left as it is.
