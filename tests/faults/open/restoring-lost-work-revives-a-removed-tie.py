"""Restoring lost work brings back a tie that its author had removed, which drags another shape along.

Offline, Ann unties B from A and moves A. Ben deletes A later, and his edit arrives first. With --control hers do.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    anns_file = cluster.add_user("ann")
    ann, ben = Copy(cluster, "a", file=anns_file), Copy(cluster, "a", file=cluster.add_user("ben"))
    for shape in "AB":
        ben.edit("create", shape=shape, kind="box")
    ben.edit("define", constraint="gap", eq="B.x = A.x + 50")
    sync(ben, ann)
    ann.ask("offline")
    ben.ask("offline")
    ann.edit("remove", constraint="gap")
    ann.edit("set", values={"A.x": 500})
    ben.edit("delete", shape="A")
    for copy in (ann, ben) if CONTROL else (ben, ann):
        copy.ask("online")
        sync(copy)
    sync(ann, ben)
    given(ann.lost() == [{"A.x": 500}] and ann.get("B.x") == [50], f"her inbox has {ann.lost()}")
    cluster.loft("inbox", "--restore", *ann.ask("inbox")["entries"][0]["entries"], file=anns_file)
    sync(ben)
    need(ben.get("B.x") == [50], f"the removed tie came back, and moved B from 50 to {ben.get('B.x')[0]}")
