"""A large import ties itself to a new shape that has taken the id of the one that it was checked against.

The manual says that nothing shows if a colleague deletes a shape that the import is tied to. With --control the
colleague deletes it, and makes no other.
"""

import json
import signal
import time

from api import Api
from loft import CONTROL, LOFT, Cluster, given, need, until

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api, file = Api(cluster), cluster.dir / "block.jsonl"
    api.edit("create", shape="Tank", kind="box", x=100)
    lines = [{"shape": f"S{n}", "kind": "box"} for n in range(30_000)]
    file.write_text("\n".join(map(json.dumps, [*lines, {"constraint": "tie", "eq": "S0.x := Tank.x"}])))
    importer = cluster.spawn([LOFT, "import", file, "--cluster", cluster.file])

    def has_sent_a_load():
        """The importer and the server run by turns, so the import cannot end between two looks."""
        with cluster.paused("a-1"):
            importer.send_signal(signal.SIGCONT)
            time.sleep(0.05)
            importer.send_signal(signal.SIGSTOP)
        return len(api.ok("snapshot")) > 10_000

    until(has_sent_a_load, "the import sent nothing", 60)
    given(api.call("shapes/S0", sync=True)[0] == 404, "the import has ended already")
    api.edit("delete", shape="Tank")
    if not CONTROL:
        api.edit("create", shape="Tank", kind="valve", x=9000)
    importer.send_signal(signal.SIGCONT)
    importer.wait()
    status, shape = api.call("shapes/S0", sync=True)
    need(status == 404, f"the import shows, and S0 follows the new Tank to {shape.get('x')}")
