"""An edit from an offline laptop whose clock runs fast beats a colleague's later one.

The laptop has no other clock, and an edit's time never changes. --control gives it a right clock.
"""

import json
import time

from loft import CONTROL, LOFT, Cluster, Copy, clocks_at, given, need, run, sync

with Cluster("--sites", "1") as cluster:
    colleague = Copy(cluster, "a")
    colleague.edit("create", shape="V", kind="box")
    sync(colleague)
    with clocks_at(1 if CONTROL else 5):
        laptop = Copy(cluster, "a")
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
