"""The activity says that a removal moved a shape, if it came between two frames of a colleague's drag.

The three edits must be settled together, so it tries ten drags. With --control each removal comes after its drag.
"""

import json

from loft import CONTROL, Cluster, Copy, given, need, sync


def drag(copy, attr, to, gesture):
    copy.edit("batch", edits=[{"op": "gesture", "gesture": gesture}, {"op": "set", "values": {attr: to}}])


with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "a", file=cluster.add_user("ben"))
    for n in range(1, 11):
        for shape in "AB":
            ann.edit("create", shape=f"{shape}{n}", kind="box")
        ann.edit("define", constraint=f"gap{n}", eq=f"B{n}.x = A{n}.x + 50")
        sync(ann, ben)
        drag(ann, f"A{n}.x", 100, n)
        if CONTROL:
            drag(ann, f"A{n}.x", 200, n)
        ben.edit("remove", constraint=f"gap{n}")
        if not CONTROL:
            drag(ann, f"A{n}.x", 200, n)
    sync(ann, ben)
    removals = json.loads(cluster.loft("activity", "--user", "ben", "--json"))["changes"]
    given(len(removals) == 10, f"{len(removals)} removals are listed")
    blamed = [it for it in removals if it["moved"]]
    need(not blamed, f"{len(blamed)} of 10 removals are said to have moved a shape. A removal moves nothing")
