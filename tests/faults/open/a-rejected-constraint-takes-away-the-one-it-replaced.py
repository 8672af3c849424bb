"""If an edit replaces a constraint, as a turn or a new gap does, and the new one is rejected, neither is left.

Offline, Ann ties B to C in place of A. Ben has frozen B and C meanwhile. With --control he has not.
"""

from api import Api
from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ben, ann = Api(cluster), Copy(cluster, "a")
    for shape in "ABC":
        ben.edit("create", shape=shape, kind="box")
    ben.edit("define", constraint="old", eq="B.x = A.x + 50")
    sync(ann)
    ann.ask("offline")
    new = {"op": "define", "constraint": "new", "eq": "B.x = C.x + 80"}
    ann.edit("batch", edits=[{"op": "remove", "constraint": "old"}, new])
    if not CONTROL:
        ben.ok("freezes/block", method="PUT", where="id in (B, C)")
    ann.ask("online")
    sync(ann)
    need(ben.ok("constraints", sync=True)["constraints"], "B has neither its old tie nor its new one")
