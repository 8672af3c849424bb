# A deletion that became permanent

| | |
|---|---|
| found by | The model tester `yard` |
| how it showed | A second deletion of 19,000 shapes dropped the first from undo. Offline, a deletion of 4,752 shapes could not be undone. Neither said so. |
| cause | The history dropped its oldest steps past 300,000 records, and a copy that is cut off takes only 10,000 definitions. |
| fix | Such a step is held back once, with a card that says what it would cost. Nothing is dropped for its size otherwise, and the bound is a million records. |
| test | `large_steps_stay_in_the_history_until_the_user_has_been_told`, `a_deletion_that_could_not_be_undone_offline_says_so_first` |
| cost | A full history takes about three times the memory. |
