"""B follows A, and the layout fills its disk budget, so servers keep no past. Ann calls `sync`. Site b answers and
is cut off, and Ben removes the tie there. A colleague then drags A, and site c answers, so the cut that the `sync` asks
for passes the removal. After the heal that is belated, though Ben was online, and B has followed the drag.

--control: Ann does not call `sync`.
"""

import json
import time

from loft import CONTROL, Cluster, Copy, given, need, noise, sync

with Cluster("--servers", "1", "--allow-faults", "--disk-budget-mb", "1") as cluster:
    ann, colleague, ben = Copy(cluster, "a"), Copy(cluster, "a"), Copy(cluster, "b")
    for shape in "AB":
        ann.edit("create", shape=shape, kind="box")
    ann.edit("define", constraint="tie", eq="B.x = A.x + 50")
    for n in range(100):
        ann.edit("create", shape=f"L{n}", kind="box", label=noise())
    sync(ann, ben, colleague)
    with cluster.paused("c-1"):
        if not CONTROL:
            print(json.dumps({"id": "s", "op": "sync"}), file=ann.process.stdin, flush=True)
        time.sleep(4)
        cluster.cut(("b", "a"), ("b", "c"))
        time.sleep(1)
        given(ben.saved(ben.edit("remove", constraint="tie")), "site b does not save")
        colleague.edit("set", values={"A.x": 1000})
        given(colleague.saved(colleague.relabel("L0", 1)), "site a does not save")
    given(CONTROL or ann.find(lambda e: e["event"] == "synced" and e.get("id") == "s", 15), "the sync did not end")
    cluster.cut()
    sync(colleague, ben)
    need(ben.get("A.x", "B.x") == [1000, 50], f"A and B are at {ben.get('A.x', 'B.x')}")
