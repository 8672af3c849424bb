"""A set-aside formula reads the output of one that is then rejected, and is handed back with all that follows it.

`lacks_input_of` takes any absent attribute for lost. --control: the folder opens after the heal, so nothing is set aside.
"""

import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--servers", "1", "--allow-faults") as cluster:
    bob, folder = Copy(cluster, "b"), ("--dir", cluster.dir / "ann")
    bob.edit("batch", edits=[{"op": "create", "shape": name, "kind": "box"} for name in "ABC"])
    sync(bob)
    ann = Copy(cluster, "a", *folder)
    sync(ann)
    cluster.cut(("a", "b"), ("a", "c"))
    time.sleep(2)
    given(ann.saved(ann.edit("define", constraint="f", eq="A.foo := C.x + 1")), "not saved")
    time.sleep(2)
    ann.ask("offline")
    ann.edit("define", constraint="g", eq="B.w := A.foo")
    ann.edit("set", values={"B.label": "later"})
    ann.end()
    cluster.kill("a-1")
    given(bob.saved(bob.edit("delete", shape="C")), "not saved")
    ann = None if "--control" in sys.argv else Copy(cluster, "b", *folder)
    cluster.cut()
    cluster.start("a-1")
    sync(bob)
    ann = ann or Copy(cluster, "b", *folder)
    sync(ann)
    need(not ann.end("unconfirmed"), "the cluster lost nothing, and edits were handed back")
