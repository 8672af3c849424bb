# A colleague's branch was discarded unasked

**Found by** a tester, with `an-editor-discards-a-colleagues-branch`. `loft branch discard` threw away another user's saved steps with no question, and nothing told her.

**The cause.** A discard is no plan, so no judge saw it.

**The fix.** The API refuses to discard a branch that has other users' steps, and names them, unless it is given `yes`. The editor, which always asked, now names them too.

| option, not built | why not |
|---|---|
| only its owner or an administrator may | The owner would still drop colleagues' steps unasked |
| an entry in each author's inbox | Nothing could be restored from it: the steps are gone from every copy |

**The test** is a line in the first test of `crates/loft/tests/cluster/branches.rs`. It replaces that script, which CI had expected to fail.

**Cost.** A script that discards others' branches must add `--yes`.
