"""An edit at a cut-off site whose only server's clock is fast beats a later one. --control gives it a right clock."""

import time

from loft import CONTROL, Cluster, Copy, clocks_at, given, need, sync

with Cluster("--servers", "1", "--allow-faults") as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="V", kind="box")
    sync(ann)
    cluster.power_off("c-1")
    with clocks_at(1 if CONTROL else 4):
        cluster.start("c-1")
    sync(ann, Copy(cluster, "c"))
    cluster.cut(("c", "a"), ("c", "b")), time.sleep(10)
    ben = Copy(cluster, "c")
    given(ben.saved(ben.edit("set", values={"V.x": 1})), "not saved")
    time.sleep(6)
    given(ann.saved(ann.edit("set", values={"V.x": 2})), "not saved")
    cluster.cut(), sync(ann, ben)
    need(ann.get("V.x") == [2], "V.x is 1, from an edit made 6 s before the one that set 2")
