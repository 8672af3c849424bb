"""A viewer's costly query goes on after it has timed out, and keeps that server from answering exports.

Digests, freezes and comparisons wait for the same clone. --control asks with one condition, and not 200.
"""

import json

from api import Api
from loft import CONTROL, Cluster, given, need

NOTE = "Blast to Sa 2.5, prime within four hours, and test at 1.5 times the working pressure. " * 12

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ship = cluster.dir / "ship.jsonl"
    shapes = ({"shape": f"S{n}", "kind": "box", "note": f"{NOTE}{n}"} for n in range(5000))
    ship.write_text("\n".join(map(json.dumps, shapes)))
    cluster.loft("import", ship)
    viewer = Api(cluster, file=cluster.add_user("viewer", "viewer"))
    query = " or ".join(f"note like '*{'?' * 100}z{n}*'" for n in range(1 if CONTROL else 200))
    asked, answer = viewer.call("find", where=query, timeout_ms=2000)
    given(asked in (200, 400, 504), answer)
    exported, _ = Api(cluster).call("export", timeout_ms=8000)
    need(exported == 200, f"after the query got {asked}, an export got {exported}")
