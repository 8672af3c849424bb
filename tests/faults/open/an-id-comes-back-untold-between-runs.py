"""A script's renamed shape on a branch gets its id back between two runs, and the script is not told.

So the id that it last heard means nothing, or a colleague's shape. With --control it is all one run.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    cluster.loft("branch", "create", "aft")
    flags = "--branch", "aft", "--dir", cluster.dir / "laptop"
    ben, ann = Copy(cluster, "a"), Copy(cluster, "a", *flags)
    ann.ask("offline")
    ben.edit("create", shape="N", kind="box", label="Ben's")
    ann.edit("create", shape="N", kind="box", label="Ann's")
    ann.ask("online")
    sync(ben, ann)
    ann.wait(lambda it: it["event"] == "renamed")
    if not CONTROL:
        ann.end()
    ben.edit("delete", shape="N")
    sync(ben)
    if not CONTROL:
        ann = Copy(cluster, "a", *flags)
    sync(ann)
    told = ann.find(lambda it: it["event"] == "renamed" and it["to"] == "N", 5)
    given(ann.get("N.label") == ["Ann's"], "her shape is not N again")
    need(told, "her N_2 is N again, and she was not told")
