# Keys that imports forgot

**Found by** the model tester `route`, who was asked to break [the fix for repeated imports](an-import-that-was-repeated.md). The last two rows
were leads from models' reading of the code, and were reproduced by their tests.

| how it showed | cause | test |
|---|---|---|
| A part list with a key changed nothing, a colleague edited, and the repeat put the old value back. | An empty plan was answered before the key was recorded. | `a_repeated_list_replaces_no_later_value_…` |
| The repeat of a saved import with `expect` got 409 `changed`, "Nothing was imported". With `return_up_to` it could get a batch that would overwrite a colleague. | Both were decided before the key was looked up. | `a_repeat_is_known_before_its_preview_is_compared`, `a_repeat_with_a_key_is_not_handed_…` |
| A repeat after a restore took effect again. | A backup left out the register's `imports`. | `a_restored_cluster_knows_the_keys_of_imports` |
| A clash of ids and a repeat both got a bare 409 `duplicate`. | The same: a refusal came before the look-up. | `a_refusal_says_whether_the_import_has_been_carried_out` |
| An import that waited for verdicts, or for an earlier try, held up every other at its server. | It kept the turn for converting files. | `an_import_that_waits_for_verdicts_holds_up_no_other` |

**Fix.** The route first works out what a first try would do: save, find nothing to change, refuse, or hand the edit back. The record then decides
whether this is a first try, and a try with no edit is recorded too. A repeat's 409 has `"imported":true`. Its reason stays `duplicate`, and so does
a clash's, which is an edit's. Backups hold the record. The turn ends with the conversion, and waiting edits share 128 MiB.

**Cost.** A refusal, and a list that changes nothing, take two round trips to the arbiter, so at a cut-off site they get 503. The editor's requests
are exempt unless the server is to save them.
