"""An edit at a cut-off site whose only server's clock is fast beats a later one. --control gives it a right clock."""

import os
import shutil
import time

from loft import CONTROL, Cluster, Copy, given, need, run, sync

given(shutil.which("faketime"), "no faketime")
with Cluster("--servers", "1", "--allow-faults") as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="V", kind="box")
    sync(ann)
    cluster.power_off("c-1")
    preload = run("faketime", "-f", "+0", "printenv", "LD_PRELOAD").strip()
    os.environ.update(LD_PRELOAD=preload, FAKETIME="+0" if CONTROL else "+0 x4")
    cluster.start("c-1")
    del os.environ["LD_PRELOAD"]
    sync(ann, Copy(cluster, "c"))
    cluster.cut(("c", "a"), ("c", "b")), time.sleep(10)
    ben = Copy(cluster, "c")
    given(ben.saved(ben.edit("set", values={"V.x": 1})), "not saved")
    time.sleep(6)
    given(ann.saved(ann.edit("set", values={"V.x": 2})), "not saved")
    cluster.cut(), sync(ann, ben)
    need(ann.get("V.x") == [2], "V.x is 1, from an edit made 6 s before the one that set 2")
