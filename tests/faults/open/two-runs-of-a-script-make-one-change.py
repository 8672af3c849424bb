"""Two runs of a script that each number their gesture 1 are one change if they use the HTTP API.

So taking either back takes back both. --control makes the two runs with `loft client`.
"""

from api import Api
from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api, file = Api(cluster), cluster.add_user("parts")
    for shape in "V1", "V2":
        api.edit("create", shape=shape, kind="valve")
    for shape in "V1", "V2":
        edits = [{"op": "gesture", "gesture": 1}, {"op": "set", "values": {f"{shape}.part": "KW-1"}}]
        if CONTROL:
            cluster.attempt("client", "--site", "a", file=file, requests=[{"op": "batch", "edits": edits}])
        else:
            Api(cluster, file=file).edit("batch", edits=edits)
        given(api.shapes()[shape].get("part") == "KW-1", "a run did nothing")
    changes = api.ok("activity", user="parts", sync=True)["changes"]
    need(len(changes) == 2, f"two runs are listed as {[it['what'] for it in changes]}")
