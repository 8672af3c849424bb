"""After every server loses power, verdicts wait until eight of nine are back, though seven could be enough.

--control brings back eight.
"""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster() as cluster:
    ann = Copy(cluster, "a")
    for shape in "AB":
        ann.edit("create", shape=shape, kind="box")
    sync(ann)
    cluster.power_off(*cluster.nodes)
    cluster.start(*set(cluster.nodes) - ({"c-3"} if CONTROL else {"b-3", "c-3"}))
    ann.edit("define", constraint="gap", eq="B.x = A.x + 50")
    need(ann.find(lambda it: it["event"] == "verdict", 20), "seven servers gave no verdict in 20 s")
