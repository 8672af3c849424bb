# A clone that was blamed for its original

| | |
|---|---|
| found by | `loft chaos`, in one run of eight |
| how it showed | A client on a copy of a running client's folder printed `overwrote` for a value that the original had seen and then replaced. |
| cause | The clone had restored edits of the original's writer, and so took all of that writer's edits for its own. An own edit cannot have seen a write that arrives after it. |
| fix | That holds only up to the last edit that this copy made or restored. For a later one the layout's lists decide, as for an earlier copy's, and a write that an edit has named is not lost. |
| test | `a_run_on_a_copied_folder_is_not_blamed_for_what_the_original_went_on_to_change_in_sight` |
