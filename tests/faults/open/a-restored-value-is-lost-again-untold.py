"""A value that is restored with its deleted shape can be overridden unseen again, and then nobody is told.

With --control it was first lost to a write, so the restore makes no shape.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben = (Copy(cluster, "a", file=cluster.add_user(name)) for name in ("ann", "ben"))
    for shape in "AB":
        ben.edit("create", shape=shape, kind="box")
    ben.edit("define", constraint="gap", eq="B.x = A.x + 50")
    sync(ben, ann)
    ann.ask("offline")
    ann.edit("set", values={"A.x": 3})
    if CONTROL:
        ben.edit("set", values={"A.x": 4})
    else:
        ben.edit("delete", shape="A")
    ann.ask("online")
    sync(ann, ben)
    given(ann.lost() == [{"A.x": 3}], f"her inbox has {ann.lost()}")
    keys = ann.ask("inbox")["entries"][0]["entries"]

    ann.ask("offline")
    ann.edit("restore", entries=keys)
    ben.edit("set", values={"B.x": 900})
    ann.ask("online")
    sync(ann, ben)
    given(ann.get("A.x") == [850], "her value was not overridden")
    need({"A.x": 3} in ann.lost(), f"her A.x = 3 is gone, and her inbox has {ann.lost()}")
