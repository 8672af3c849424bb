"""A machine's disk is rolled back during a cut, and it answers without an edit that it called saved.

--control leaves that out.
"""

import socket
from pathlib import Path

from api import Api
from loft import CONTROL, Cluster, need, until


def listens(address: str) -> bool:
    host, port = address.rsplit(":", 1)
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


with Cluster("--servers", "1", "--allow-faults") as cluster:
    cluster.loft("layout", "create", "hull", "--sites", "a,b")
    a, b, passer = (Api(cluster, name, layout="hull") for name in ("a-1", "b-1", "c-1"))
    until(lambda: all(it.call("digest", sync=True)[0] == 200 for it in (a, b, passer)), "the layout does not answer")
    cluster.cut(("a", "b"))
    until(lambda: not any(it.ok("status")["server"]["reachable"] for it in (a, b)), "the cut does not hold")
    passer.edit("create", shape="A", kind="box")
    cluster.kill("a-1" if a.call("shapes/A")[0] == 200 else "b-1")
    if not CONTROL:
        address = cluster.nodes["c-1"]["address"]
        cluster.kill("c-1")
        until(lambda: not listens(address), "the machine does not end")
        (Path(cluster.nodes["c-1"]["dir"]) / "layouts/hull.shown").unlink()
        cluster.start("c-1")
        until(lambda: listens(address) and passer.call("digest")[0] == 200, "the machine does not answer")
    need(passer.call("shapes/A")[0] != 404, "the machine called a shape saved, and then said that there is none")
