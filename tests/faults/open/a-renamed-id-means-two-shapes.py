"""After `renamed`, a client sets one shape by an id and reads another. With --control it calls `sync` first."""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "a")
    ben.ask("offline")
    ann.edit("create", shape="V", kind="box", x=1), sync(ann)
    ben.edit("create", shape="V", kind="box", x=2), ben.ask("online")
    ben.wait(lambda it: it["event"] == "renamed")
    if CONTROL:
        sync(ben)
    ben.edit("set", values={"V.x": 3})
    need(ben.get("V.x") == [3], f"it set V.x to 3, and reads {ben.get('V.x')}")
