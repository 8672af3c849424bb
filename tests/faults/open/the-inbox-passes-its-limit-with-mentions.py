"""`GET inbox?limit=1` gives every mention, since those are not paged. --control mentions the user once."""

from api import Api
from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api, ann = Api(cluster), Api(cluster, file=cluster.add_user("ann"))
    for shape in ["V1"] if CONTROL else ["V1", "V2", "V3"]:
        api.edit("create", shape=shape, kind="valve")
        api.ok("edits", api.ok("comments", {"op": "start", "on": {"shape": shape}, "text": "@ann"}))
    entries = ann.ok("inbox", limit=1, sync=True)["entries"]
    given(entries, "the inbox is empty")
    need(len(entries) == 1, f"a page of 1 has {len(entries)} entries")
