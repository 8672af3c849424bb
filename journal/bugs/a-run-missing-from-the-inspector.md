# A run that was missing from the inspector

| | |
|---|---|
| found by | A model tester, by reading |
| how it showed | The problem list said that a pipe passes through a tank, and so did the tank's inspector. The pipe's showed nothing. No release had this. |
| cause | That problem is found from the tank, and an inspector asked only the shapes that are tied to its own. |
| fix | For a pipe it follows the run, up to 128 pipes, and asks the shapes on that too. |
| test | `a_slanted_pipe_is_listed_only_if_its_line_passes_through` in `crates/editor/tests/editing/joints.rs` |
