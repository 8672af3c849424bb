"""After a site has lost its disks, offline edits that name nothing lost are handed back as `unconfirmed`.

An earlier edit of the run touches a deleted shape whose writer has been retired, which `names_unknown` cannot tell from
a lost one. --control lets no time pass, so that nobody is retired.
"""

import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from loft import Cluster, Copy, given, need, run, sync

with tempfile.TemporaryDirectory() as work:
    clock, hours = Path(work, "clock"), "--control" not in sys.argv
    clock.write_bytes(bytes(8))
    run("cc", "-shared", "-fPIC", "-o", f"{work}/warp.so", Path(__file__).parents[1] / "warp.c", "-ldl")
    os.environ.update(LD_PRELOAD=f"{work}/warp.so", WARP=str(clock))

    def warp(seconds):
        with open(clock, "r+b") as file:
            file.write((seconds * hours * 10**9).to_bytes(8, "little"))
        time.sleep(3)

    with Cluster("--allow-faults") as cluster:
        maker, home, colleague = Copy(cluster, "a"), Copy(cluster, "a"), Copy(cluster, "c")
        folder, site = cluster.dir / "laptop", ["c-1", "c-2", "c-3"]
        maker.edit("create", shape="T", kind="box")
        sync(maker, home, colleague)
        cluster.cut(("a", "c"), ("b", "c"))
        time.sleep(1)
        given(colleague.saved(colleague.edit("create", shape="Unrelated", kind="box")), "not saved at c")
        laptop = Copy(cluster, "c", "--dir", folder)
        laptop.ask("offline")
        laptop.edit("set", values={"T.label": "mine"})
        laptop.edit("create", shape="N", kind="box")
        laptop.process.kill(), colleague.process.kill(), maker.process.kill(), cluster.kill(*site)
        given(home.saved(home.edit("delete", shape="T")), "not saved at a")
        time.sleep(1)
        for name in site:
            shutil.rmtree(cluster.nodes[name]["dir"])
        cluster.cut(), cluster.start(*site)
        sync(home), warp(4000), home.edit("create", shape="Later", kind="box"), sync(home), warp(5000), warp(6000)
        laptop = Copy(cluster, "a", "--dir", folder)
        given(laptop.ask("sync", timeout_ms=55000)["event"] == "synced", "no sync")
        need(
            laptop.get("N.x") == [0],
            f"N names nothing lost, and was not saved: {[e for e in laptop.events if e['event'] == 'unconfirmed']}",
        )
