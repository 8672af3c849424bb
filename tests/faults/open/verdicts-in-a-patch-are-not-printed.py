"""A running copy enforces a colleague's constraint that came in a patch, and never prints its verdict.

`LocalCopy::patch` recovers only the copy's own verdicts. --control keeps the partition short.
"""

import json
import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--allow-faults", "--wan-ms", "40") as cluster:
    ann, cid, crowd = Copy(cluster, "a"), Copy(cluster, "c"), Copy(cluster, "a")
    ann.edit("batch", edits=[{"op": "create", "shape": s, "kind": "box"} for s in "UVW"])
    sync(ann, cid, crowd)
    cluster.cut(("a", "c"), ("b", "c"))
    time.sleep(1)
    for x in range(1000 if "--control" in sys.argv else 150_000):
        print(json.dumps({"op": "set", "values": {"W.x": x}}), file=crowd.process.stdin)
        if x % 25_000 == 999:
            given(crowd.saved(crowd.edit("set", values={"W.y": x}), 60), "not saved")
            crowd.events.clear()
    given(crowd.saved(crowd.edit("set", values={"W.y": 0}), 60), "not saved")
    given(ann.saved(ann.edit("define", constraint="c1", eq="V.x = U.x + 10")), "not saved")
    ann.wait(lambda e: e["event"] == "verdict")
    cluster.cut()
    sync(ann, cid)
    given(cid.get("V.x") == [10], "the constraint does not hold")
    need(
        cid.find(lambda e: e["event"] == "verdict", 2),
        "Cid's copy ran all along and enforces c1, but never reported its verdict",
    )
