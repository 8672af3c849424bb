# What a browser's crash took, and other finds in the editor

All were found by the model tester `page`, but for the last, which `papers` found.

| how it showed | cause | fix | test |
|---|---|---|---|
| The list of handed-back edits was gone after a crash, or when it was long | It was in `localStorage`, and the worker dropped the edits without waiting for it | It is flushed to IndexedDB, by edit, and the store drops nothing until then | `sending` |
| After a crash, the next tab watched nothing | Keepsakes and notes were in `localStorage` | They are in both, since only `localStorage` is written as a tab closes | `sending` |
| A double stayed if its author had reloaded before the other arrived | A later tab took over only the doubles that it could see | It takes its forerunners' newest 5,000 shapes too | `restoring.rs` |
| A constraint that was pending at a reload was rejected in silence | Only this tab's verdicts were heard | So are those of inherited writers | `saving` |
| The inspector hid a text that shared its name with a number | Rows went by the name without `~text` | They go by the shown name | `restoring.rs` |
| Edits that had been set aside wiped their own user's later work, untold | All own writes counted as seen | Those of another writer count only if the edit names them | `restoring.rs` |
| An end that was said to be open kept a "passes through" check | Only the last pipe's checks were retired | So are the run's on that shape | `joints.rs` |
| After an undo, a shape's history was "Another shape with this id" | Undo makes a new shape, and nothing records that it stands for the old | It reads "Earlier under this id", which is true of both | `releases` |

Each keepsake now costs a flush. A reload already asked about a half-typed value, and `storage` now tests that.
A part list is still refused if a colleague changes one of its values during the preview, however long it is. That is the rule which keeps an import from replacing unseen work.
