"""An offline edit from beyond the servers' reach is settled by the last resort.

One server is given a small budget for a moment, which sets the reach for all.
--control restarts the server with its usual budget.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--servers", "1") as cluster:
    ann, laptop = Copy(cluster, "a"), Copy(cluster, "a")
    for shape in "AB":
        ann.edit("create", shape=shape, kind="box")
    ann.edit("define", constraint="gap", eq="B.x = A.x + 50")
    sync(ann, laptop)
    laptop.ask("offline"), laptop.edit("set", values={"A.x": 100})
    ann.edit("remove", constraint="gap")
    for _ in range(16):
        given(ann.saved(ann.relabel("A", mib=1)), "not saved")

    usual = cluster.nodes["c-1"]["command"]
    for flags in [] if CONTROL else ["--disk-budget-mb", "8"], []:
        cluster.power_off("c-1")
        cluster.nodes["c-1"]["command"] = usual + flags
        cluster.start("c-1")
        for _ in range(3):
            ann.relabel("A", mib=1), sync(ann)
    laptop.ask("online"), sync(laptop, ann)
    need(not laptop.end("belated"), f"its edit is belated, and B.x is {ann.get('B.x')}. In order of priority: 150")
