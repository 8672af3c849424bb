"""N3: `@NAME` puts a thread in that user's inbox. Here it also goes to a colleague whose name is the first word of it.

Steps: Ann comments "@bob berg, is this yours?", when Bob Berg is the only Bob, so the check of mentions accepts it. An administrator
then adds the user `bob`. No fault is needed, and nobody is offline.
Expected: Bob Berg has the mention, and Bob has none.
Happened: Bob has it too. --control has Bob Berg comment first.

Cause: a comment stores only its text. `Threads::mentions` (crates/comments/src/threads.rs) works out whom it names at each reading,
and knows only those who have commented. By that code, a comment that the editor takes offline goes the same way.
"""

import json

from kits.leads import CONTROL, ONE, add_user, box, ok, save
from loft import Cluster, Copy, given, need

with Cluster(*ONE) as cluster:
    save(Copy(cluster, "a"), box("V"))
    ann, berg = add_user(cluster, "ann"), add_user(cluster, "bob berg")
    if CONTROL:
        ok(cluster, "comment", "add", "--shape", "V", "Too low", file=berg)
    ok(cluster, "comment", "add", "--shape", "V", "@bob berg, is this yours?", file=ann)
    bob = add_user(cluster, "bob")
    his, theirs = (
        [it["kind"] for it in json.loads(ok(cluster, "inbox", "--json", file=file))["entries"]] for file in (bob, berg)
    )
    given(theirs == ["mention"], f"Bob Berg has {theirs}")
    need(his == [], f"Bob's inbox has {his}")
