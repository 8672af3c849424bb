# Three small untruths, and a list that is refused

**Found by** the model tester `edit`, who was asked to break the editor's latest fixes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A part list's report said that `W.part` was kept, and the import changed it, through `W.part = V.part`. With an older tie the change was named nowhere. | "Kept" was noted before the trial, and the trial looked only at bores. | The trial looks at every column of the list, and what it moves is not called kept. | `a_value_that_follows_a_change_is_reported_as_that_and_not_as_kept` |
| A slanted pipe 30 mm clear of a tank was listed as passing through it, which held up a release. | The test took the box around the pipe. | The tank must also have corners on both sides of the pipe's line. | `a_slanted_pipe_is_listed_only_if_its_line_passes_through` |
| With the caret after "90", a colleague set 120, and typing ".5" stored 12.5. | The fix for a selected value kept the caret's index. | What is at the end stays at the end. | "a caret at the end…" in `web/tests/panels.test.ts` |

**Still open.** The editor refused a list of 39,692 valves six times in six under load, since somebody always changed one of them during the preview. Nothing wrong is stored. Leaving cells that are as they were exported out of the
fingerprint would cure it, but the released API promises a 409 if any change differs, and a script may rely on all or nothing. I did not try it. `a_clash_that_arises_after_the_preview_stops_only_its_own_cell` is expected to fail.
