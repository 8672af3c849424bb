"""After a site has lost its disks, an offline formula that reads a lost attribute is saved, and reads 0.

It should be handed back. `names_unknown` looks at shapes and constraints, not at attributes. --control keeps the disks.
"""

import shutil
import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--allow-faults") as cluster:
    home, colleague, folder, site = (
        Copy(cluster, "a"),
        Copy(cluster, "c"),
        cluster.dir / "laptop",
        ["c-1", "c-2", "c-3"],
    )
    home.edit("batch", edits=[{"op": "create", "shape": name, "kind": "box", "w": 500} for name in "ST"])
    sync(home, colleague)
    cluster.cut(("a", "c"), ("b", "c"))
    time.sleep(1)
    given(colleague.saved(colleague.edit("set", values={"S.depth": 300})), "not saved at c")
    laptop = Copy(cluster, "c", "--dir", folder)
    laptop.ask("offline")
    laptop.edit("define", constraint="k", eq="T.x := S.depth + 10")
    laptop.process.kill(), colleague.process.kill(), cluster.kill(*site)
    time.sleep(1)
    for name in [] if "--control" in sys.argv else site:
        shutil.rmtree(cluster.nodes[name]["dir"])
    cluster.cut(), cluster.start(*site)
    laptop = Copy(cluster, "a", "--dir", folder)
    given(laptop.ask("sync", timeout_ms=55000)["event"] == "synced", "no sync")
    told = [
        (e["event"], e.get("message", "")) for e in laptop.events if e["event"] in ("saved", "unconfirmed", "verdict")
    ]
    need(laptop.get("T.x") != [10], f"T.x was 310 and is 10, from an S.depth that nobody wrote; told: {told}")
