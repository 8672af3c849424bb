"""A layout of one site loses two of its three machines as it is created, and does not move to the spare ones.

With --control it loses one.
"""

import time

from api import Api
from loft import CONTROL, LOFT, Cluster, need, until

with Cluster("--sites", "1", "--servers", "1", "--machines", "5") as cluster:
    for spare in "a-4", "a-5":
        cluster.loft("machine", "drain", spare)
    cluster.kill(*["a-3"] if CONTROL else ["a-2", "a-3"])
    cluster.spawn([LOFT, "layout", "create", "hull", "--servers", "3", "--cluster", cluster.file])
    until(lambda: "a-3" in cluster.loft("layout", "list", "--json"), "it was not placed on the dead machines")
    for spare in "a-4", "a-5":
        cluster.loft("machine", "resume", spare)
    cluster.loft("machine", "replace-after", "5s")
    api, deadline = Api(cluster, layout="hull"), time.monotonic() + 30
    while (answer := api.call("digest", timeout_ms=1000))[0] != 200:
        need(time.monotonic() < deadline, f"after six times `replace-after` it still does not open: {answer}")
        time.sleep(0.5)
