"""After a power cut that leaves one server of each site dead, verdicts wait, though six intact disks are up.

The six cannot tell this from a loss that they must not decide without: see journal/six-servers-that-cannot-rule.md.
--control brings eight back.
"""

import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster() as cluster:
    copy = Copy(cluster, "a")
    copy.edit("create", shape="A", kind="box"), copy.edit("create", shape="B", kind="box")
    sync(copy)
    cluster.kill(*cluster.nodes)
    time.sleep(1)
    dead = ["a-3"] if "--control" in sys.argv else ["a-3", "b-3", "c-3"]
    cluster.start(*(name for name in cluster.nodes if name not in dead))
    given(copy.saved(copy.edit("define", constraint="c1", eq="B.x = A.x + 10")), "the definition was not saved")
    need(
        copy.find(lambda e: e["event"] == "verdict", 45),
        "45 s after two servers of every site came back, a saved definition has no verdict. Right: a verdict",
    )
