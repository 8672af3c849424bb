# Keys that imports forget

**Found by** the model tester `route`, who was asked to break [the fix for repeated imports](an-import-that-was-repeated.md). All three are open, and no fix was tried.

| how it shows | cause | test that is expected to fail |
|---|---|---|
| A part list with a key changes nothing, a colleague edits, and the repeat puts the old value back. | An empty plan is answered before the key is recorded. | `a_key_is_remembered_though_its_first_try_changed_nothing` |
| The repeat of a saved import with `expect` gets 409 `changed`, "Nothing was imported". With `return_up_to` it can get a batch that would overwrite a colleague. | Both are decided before the key is looked up. | `a_repeat_with_a_key_is_known_before_its_preview_is_compared` |
| A repeat after a restore takes effect again. | A backup leaves out the register's `imports`. | `a_restored_cluster_knows_the_keys_of_imports` |

**Lead.** Look the key up before planning, and record an attempt that has no edit. That would mend the first two.
