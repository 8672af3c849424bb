"""A layout that is resting when a site dies gets no arbiter, so `loft cluster abandon-site` is refused.

With --control the layout stays awake.
"""

import time

from api import Api
from loft import CONTROL, Cluster, need, until

with Cluster("--servers", "1", "--machines", "1", "--rest-after", "1h" if CONTROL else "3s") as cluster:
    cluster.loft("layout", "create", "hull")
    hull = Api(cluster, "b-1", layout="hull")
    hull.edit("create", shape="K", kind="box")
    hull.shapes()
    if not CONTROL:
        # Each machine is then left with only its server of `main`.
        until(lambda: len(cluster.pids(*cluster.nodes)) == 2 * len(cluster.nodes), "hull does not rest")
    cluster.power_off("a-1")
    deadline, status = time.monotonic() + 20, None
    while status != 0 and time.monotonic() < deadline:
        time.sleep(1)
        status, said = cluster.attempt("cluster", "abandon-site", "a", "--layout", "hull")
    need(status == 0, said)
