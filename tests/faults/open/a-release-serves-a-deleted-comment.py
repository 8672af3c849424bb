"""Any viewer can read a deleted comment in the snapshot of a release that was made before it was deleted.

--control deletes it before the release.
"""

from api import Api
from loft import CONTROL, Cluster, given, need

TEXT = "The rival bid 4.2 million"

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api = Api(cluster)
    api.edit("create", shape="B", kind="box")
    draft = api.ok("comments", {"op": "start", "on": {"shape": "B"}, "text": TEXT})
    api.ok("edits", draft)
    if not CONTROL:
        cluster.loft("release", "create", "r")
    thread = api.ok("comments", sync=True)["threads"][0]
    deletion = {"op": "delete", "comment": thread["comments"][0]["comment"]}
    api.ok("edits", api.ok("comments", deletion))
    if CONTROL:
        cluster.loft("release", "create", "r")
    viewer = Api(cluster, file=cluster.add_user("supplier", "viewer"))
    given(TEXT not in str(viewer.ok("comments", sync=True)), "the comment is still listed")
    need(TEXT.encode() not in viewer.ok("releases/r/snapshot"), "a new viewer got the deleted comment from the release")
