"""Somebody who has not heard of a freeze deletes one of its shapes. With --control they have heard, and are refused."""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, laptop = Copy(cluster, "a"), Copy(cluster, "a")
    ann.edit("create", shape="A", kind="box", x=5)
    sync(ann, laptop)
    laptop.ask("offline")
    cluster.loft("freeze", "block", "--where", "x = 5")
    if CONTROL:
        laptop.ask("online"), sync(laptop)
    laptop.ask("delete", shape="A")
    laptop.ask("online"), sync(laptop, ann)
    need(ann.get("A.x") == [5], "the frozen shape is gone")
