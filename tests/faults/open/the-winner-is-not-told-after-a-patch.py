"""After a partition that heals by a patch, only the loser of two concurrent writes is told.

A patch does not say which writes it has outranked. --control keeps the partition short.
"""

import json
import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--allow-faults", "--wan-ms", "40") as cluster:
    ann, cid, crowd = Copy(cluster, "a"), Copy(cluster, "c"), Copy(cluster, "a")
    ann.edit("batch", edits=[{"op": "create", "shape": s, "kind": "box"} for s in "VW"])
    sync(ann, cid, crowd)
    cluster.cut(("a", "c"), ("b", "c"))
    time.sleep(1)
    for x in range(1000 if "--control" in sys.argv else 150_000):
        print(json.dumps({"op": "set", "values": {"W.x": x}}), file=crowd.process.stdin)
        if x % 25_000 == 999:
            given(crowd.saved(crowd.edit("set", values={"W.y": x}), 60), "not saved")
            crowd.events.clear()
    given(crowd.saved(crowd.edit("set", values={"W.y": 0}), 60), "not saved")
    given(ann.saved(ann.edit("set", values={"V.x": 1})), "not saved")
    time.sleep(0.5)
    given(cid.saved(cid.edit("set", values={"V.x": 2})), "not saved")
    cluster.cut()
    sync(ann, cid)
    given(
        ann.get("V.x") == [2] and ann.find(lambda e: e["event"] == "overridden", 1), "Ann did not lose, or was not told"
    )
    need(
        cid.find(lambda e: e["event"] == "overwrote", 2),
        "Cid replaced Ann's saved V.x = 1 unseen, and heard nothing. Right: an `overwrote` event",
    )
