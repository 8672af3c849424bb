"""One concurrent deletion rejects a whole pending freeze, so its other shapes are free again.

With --control the deleted shape is not in the freeze.
"""

from api import Api
from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ben, ann = Api(cluster), Copy(cluster, "a")
    for shape in "ABC":
        ben.edit("create", shape=shape, kind="box")
    sync(ann)
    ann.ask("offline")
    ann.edit("freeze", freeze="block", shapes=["A", "B"])
    ben.edit("delete", shape="C" if CONTROL else "B")
    ann.ask("online")
    sync(ann)
    need("A" in ben.shapes(where="has freeze"), "A is not frozen, since B was deleted")
