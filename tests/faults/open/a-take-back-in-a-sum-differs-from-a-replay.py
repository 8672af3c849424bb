"""Taking back a change to one term of a sum ends, unasked, where the edits without that change would not.

With --control nobody has moved the sum since.
"""

import json

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "a", file=cluster.add_user("ben"))
    for n in 1, 2:
        for shape in "TAB":
            ann.edit("create", shape=f"{shape}{n}", kind="box")
        ann.edit("define", constraint=f"sum{n}", eq=f"T{n}.x = A{n}.x + B{n}.x")
        for shape in "AB":
            ann.edit("set", values={f"{shape}{n}.x": 10})
    sync(ann, ben)
    ben.edit("set", values={"A1.x": 20}), sync(ben, ann)
    if not CONTROL:
        ann.edit("move", shapes=["T1", "T2"], dx=20), sync(ann)
    [change] = json.loads(cluster.loft("activity", "--user", "ben", "--json"))["changes"]
    cluster.loft("take-back", change["change"])
    sync(ann)
    taken, twin = (ann.get(f"A{n}.x", f"B{n}.x", f"T{n}.x") for n in (1, 2))
    need(taken == twin, f"the widths are {taken}. A twin that never had the change has {twin}")
