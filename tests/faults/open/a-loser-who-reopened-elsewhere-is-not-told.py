"""Ann's write is saved at one site only, her folder opens at another, and Bob replaces the write unseen. She never hears.

`Watch::inherit` drops a claim on a write that the layout has yet to get. --control: her folder opens after the heal.
"""

import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--servers", "1", "--allow-faults") as cluster:
    bob, folder = Copy(cluster, "b"), ("--dir", cluster.dir / "ann")
    bob.edit("create", shape="V", kind="box")
    sync(bob)
    ann = Copy(cluster, "a", *folder)
    sync(ann)
    cluster.cut(("a", "b"), ("a", "c"))
    time.sleep(2)
    given(ann.saved(ann.edit("set", values={"V.x": 1})), "not saved")
    ann.end()
    cluster.kill("a-1")
    ann = None if "--control" in sys.argv else Copy(cluster, "b", *folder)
    given(bob.saved(bob.edit("set", values={"V.x": 2})), "not saved")
    cluster.cut()
    cluster.start("a-1")
    sync(bob)
    ann = ann or Copy(cluster, "b", *folder)
    sync(ann)
    given(ann.get("V.x") == [2], "she did not lose")
    need(ann.end("overridden"), "Ann's saved value is gone, and she heard nothing")
