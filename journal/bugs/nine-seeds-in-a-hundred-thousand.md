# Nine seeds in a hundred thousand

**Found by** the simulator, at `e91929f`. Any change of behaviour gives a seed another run, so each cause has a test that rests on no seed.

| seed | failure | what is known |
|---|---|---|
| 3500004482 | A modified client's saved edit is not in the layout at rest. | [A rejection was taken for its edit](a-rejection-before-its-edit.md). |
| 2500006100 | The settled layout is not the replay's. | [The replay was wrong](two-checks-that-misread-forks.md). |
| 2500006094, 3500001863 | A definition is judged twice. | [The judge's understudy merged a patch](judged-twice-after-a-patch.md). |
| 2500015630 | A copy reports the reason `unknown`, and the check expects another verdict. | [An honest copy took itself for a clone](verdicts-at-a-copy-during-a-fork.md). |
| 2500006649 | A copy takes an edit that it has loaded for unsaved. | [The check was wrong](two-checks-that-misread-forks.md). |
| 500028459, 500048649 | The same, with no fork. | [The check was wrong](saved-before-its-turn.md). |
| 500001202 | A copy does not open at a site that is cut off. | [A folder was taken for old twice](a-folder-taken-for-old-twice.md). |
