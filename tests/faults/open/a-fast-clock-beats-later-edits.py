"""An edit from an offline laptop whose clock runs fast beats a colleague's later one.

The laptop has no other clock, and an edit's time never changes. --control gives it a right clock.
"""

import json
import os
import shutil
import sys
import time

from loft import LOFT, Cluster, Copy, given, need, run, sync

given(shutil.which("faketime"), "no faketime")
with Cluster("--sites", "1") as cluster:
    colleague = Copy(cluster, "a")
    colleague.edit("create", shape="V", kind="box")
    sync(colleague)
    preload = run("faketime", "-f", "+0", "printenv", "LD_PRELOAD").strip()
    os.environ.update(LD_PRELOAD=preload, FAKETIME="+0" if "--control" in sys.argv else "+0 x5")
    laptop = Copy(cluster, "a")
    del os.environ["LD_PRELOAD"]
    laptop.ask("offline"), time.sleep(8)
    laptop.edit("set", values={"V.x": 1}), time.sleep(10)
    given(colleague.saved(colleague.edit("set", values={"V.x": 2})), "not saved")
    laptop.ask("online"), sync(laptop, colleague)
    server = json.loads(run(LOFT, "status", "--cluster", cluster.file, "--json"))["nodes"][0]["server"]
    need(
        colleague.get("V.x") == [2],
        f"V.x is 1, from an edit made 10 s before the one that set 2. Right: 2. "
        f"The cluster's time is now {(server['time_us'] - server['date_us']) / 1e6:.0f} s ahead of the date",
    )
