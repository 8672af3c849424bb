"""A relation that 0.6.0 stored comes back after its removal, and nobody is told.

Promise: removing a relation removes all of it (docs/relations.md).
Steps: restore the sample of 0.6.0, whose pumps are at an equal pitch. Ann fixes the pitch. Bob, who is offline, later removes
one of the row's relations.
Expected: it is gone, or Bob is told. Happened: it is back, and both inboxes are empty.
Cause: nothing gives a stored relation a key, so an equation that it must make room for defines it anew.
The control types the relation again first.
"""

import time
from pathlib import Path

from loft import CONTROL, Cluster, Copy, given, need, sync

BACKUP = Path(__file__).parents[3] / "crates/loft/tests/stored/0.6.0/main.loftbackup"

with Cluster("--sites", "1", "--restore", BACKUP) as cluster:
    ann, bob = (Copy(cluster, "a", file=cluster.add_user(name)) for name in ("ann", "bob"))
    if CONTROL:
        ann.edit("remove", constraint="pitch3_1")
        ann.edit("define", constraint="pitch3_1", eq="U3_1.x - U2_1.x = U2_1.x - U1_1.x", restate=True)
    sync(ann, bob)
    bob.ask("offline")
    given(ann.saved(ann.edit("define", constraint="fixed", eq="U2_1.x = U1_1.x + 500", restate=True)), "not saved")
    sync(ann)
    bob.edit("remove", constraint="pitch3_1")
    bob.ask("online")
    sync(bob, ann)
    time.sleep(12)  # a server clears up within about 5 s
    need('"pitch3_1"' not in cluster.loft("export") or bob.ask("inbox")["entries"], "it is back, and nobody is told")
