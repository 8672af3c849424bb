# Two small faults of the editor

**Found by** the model tester `page`. Both are open, and no fix was tried.

| how it shows | cause | test that is expected to fail | lead |
|---|---|---|---|
| A run that is drawn in two goes can pass through its tank unlisted. | `Route::ties` adds clearance checks only for the pipes of that gesture. | `a_run_that_is_drawn_in_two_goes_is_kept_out_of_its_tank` | `Port::hold` follows the run behind an end. A new route should do so from both of its ends. |
| A small layout file with a `null` cannot be undone in the editor. | The server hands the editor an import as an edit in JSON, which cannot hold the error value. So the server saves such a file itself. | `a_small_file_with_an_error_value_can_be_undone` | Hand the edit over in its binary form. |
