# An import that was repeated

**Found by** the model tester `clients`.

**How it showed.** Two of a site's servers hung. `POST import` got 503, and the manual says to repeat that at another node. When
the two went on, the first try was saved as well, and every shape was there twice.

**Cause.** Each request worked out a new edit under a new writer. A server that has the first try adds nothing, since the ids are
taken, but nothing told it of a try that was still on its way.

| option | why not |
|---|---|
| Say "may yet be saved" | The caller still cannot finish, and a lost connection says nothing |
| Two steps, as for edits | Every program must change, and the draft is as large as the file |
| `sync` before each import | It does not cover an edit that is not saved yet |
| The request's hash as the writer | Two tries would have different times under one number, which is a fork |
| **Record each try in the register, and make the same edit again** | It needs the arbiter |

**Fix.** Before an import that adds anything is sent, the register gets its writer, time and hash, under a hash of the user, the
file and the options. A repeat gives its own edit that writer and time, and sends it only if the hash then matches. If not, it
waits for the first. With `again=true` a repeat looks just like a new request, so the record is dropped when the caller is answered.

**My first version hung.** The model tester `gate` showed that a try which was recorded and never sent held up every repeat for good.
An import that displaces a write names that by its age, which I had not shifted with the time, so the hash never matched. And nothing
closed such a try. Ages are now shifted, and a try that sent nothing takes itself out of the record, which goes when no try is left.
That still left a try whose server died: see [the next entry](an-import-that-died-with-its-server.md), which replaced the withdrawal.

**Cost.** Two round trips to the arbiter. A cut-off site refuses such imports over HTTP, and so the editor's that are too large to
undo. The register has a new key of up to 50 KB.

**Tests.** `crates/api/tests/api/importing.rs`.
