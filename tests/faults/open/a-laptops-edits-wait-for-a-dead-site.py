"""A folder's unsaved edit rests on what only a dead site has. With no stored copy, it is neither shown nor saved.

With --control the other sites have that too.
"""

import shutil

from loft import CONTROL, Cluster, Copy, given, need, sync, until

with Cluster("--servers", "1", "--allow-faults") as cluster:
    folder = cluster.dir / "laptop"
    ben, laptop = Copy(cluster, "c"), Copy(cluster, "c", "--dir", folder)
    sync(ben, laptop)
    if not CONTROL:
        cluster.cut(("c", "a"), ("c", "b"))
        until(lambda: ben.ask("sync", timeout_ms=3000)["event"] == "timeout", "the site is not cut off")
    given(ben.saved(ben.edit("create", shape="A", kind="box")), "not saved")
    if CONTROL:
        sync(Copy(cluster, "a"))
    until(lambda: laptop.get("A.x") == [0], "the laptop did not get the shape")
    laptop.ask("offline"), laptop.edit("set", values={"A.x": 5}), laptop.end()
    shutil.rmtree(folder / "copy")
    cluster.power_off("c-1")
    laptop = Copy(cluster, "a", "--dir", folder)
    need(laptop.find(lambda it: it["event"] == "saved", 10), f"its edit is not saved: {laptop.events[0]}")
