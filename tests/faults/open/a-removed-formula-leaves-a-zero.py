"""A formula that read an attribute which a freeze hides leaves its follower at 0, if it is removed before its verdict.

With --control nothing is frozen.
"""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "a")
    for shape in "AB":
        ben.edit("create", shape=shape, kind="box", w=77)
    sync(ben, ann)
    ann.ask("offline")
    if not CONTROL:
        ben.edit("freeze", freeze="block", shapes=["A"])
    sync(ben)
    ann.edit("set", values={"A.deck": 3000})
    formula = {"op": "define", "constraint": "c", "eq": "B.w := A.deck"}
    ann.edit("batch", edits=[formula, {"op": "remove", "constraint": "c"}])
    ann.ask("online")
    sync(ann)
    need(ann.get("B.w") in ([77], [3000]), f"B.w is {ann.get('B.w')}, which nobody has seen")
