# A reload just after a drag

| | |
|---|---|
| found by | The model tester `name` |
| how it showed | A tab was reloaded within 0.2 s of a drag's end. A colleague's offline move then replaced the saved drag, and its author was never told. |
| cause | A keepsake is put off while edits keep coming, so the stored one was from the drag's first step. |
| fix | A drag's end makes one due at once. |
| test | "a drag is watched by the next tab…" in `web/tests/losses.test.ts`. Without the fix it is a race. |

**Still open,** with a test that is expected to fail: other quick runs of edits, such as a held arrow key makes, have no end to go by.
A keepsake after each would mend that, but has every claim reviewed each time, and was not tried.
