"""A server that has lost its disk and is started with `--new`, while no other is in reach, serves an empty layout.

--control leaves the other site's server running.
"""

import contextlib
import time

from api import Api
from loft import CONTROL, LOFT, Cluster, need


def read_shape(api):
    """The status, or None if no server listens."""
    with contextlib.suppress(ConnectionError):
        return api.call("shapes/A")[0]


with Cluster("--sites", "2", "--servers", "1") as cluster:
    api = Api(cluster)
    api.edit("create", shape="A", kind="box")
    Api(cluster, "b-1").shapes()
    cluster.power_off("a-1")
    with cluster.paused(*[] if CONTROL else ["b-1"]):
        cluster.spawn(
            [LOFT, "serve", "--name", "a-1", "--dir", cluster.dir / "empty", "--new", "--cluster", cluster.file]
        )
        deadline, status = time.monotonic() + 30, None
        while status not in (200, 404) and time.monotonic() < deadline:
            time.sleep(0.2)
            status = read_shape(api)
        need(status != 404, "the server says that a saved shape does not exist")
