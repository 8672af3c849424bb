# Nine seeds in a hundred thousand

**Found by** the simulator, at `e91929f`. None is fixed. Any change of behaviour gives a seed another run, so study them at that commit, or while
`the_seeds_that_failed_in_the_last_long_run_pass` still fails as expected.

| seed | failure | what is known |
|---|---|---|
| 3500004482 | A modified client's saved edit is not in the layout at rest. | A loss. Not studied. |
| 2500006100 | The settled layout is not the replay's. | A fork. Not studied. |
| 2500006094, 3500001863 | A definition is judged twice. | Forks. Not studied. |
| 2500015630 | A copy reports the reason `unknown`, and the check expects another verdict. | A fork. Not studied. |
| 2500006649 | A copy takes an edit that it has loaded for unsaved. | A fork. Not studied. |
| 500028459, 500048649 | The same, with no fork. | [The check was wrong](saved-before-its-turn.md). |
| 500001202 | A copy does not open at a site that is cut off. | [A folder was taken for old twice](a-folder-taken-for-old-twice.md). |
