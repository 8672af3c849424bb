"""A follower of the feed ends with two valves where the layout has one.

Ann and Ben each create V1, so his is renamed. She deletes hers, and his is V1 again. Its long id is still found, so
the follower never drops that. --control has Ben create V2.
"""

from api import Api, Follower
from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api, ann, ben = Api(cluster), Copy(cluster, "a"), Copy(cluster, "a")
    follower = Follower(api)
    ben.ask("offline")
    ann.edit("create", shape="V1", kind="valve", part="KW-1")
    ben.edit("create", shape="V2" if CONTROL else "V1", kind="valve", part="KW-2")
    ben.ask("online")
    sync(ann, ben)
    follower.catch_up()
    given(len(follower.mirror) == 2, "the mirror lacks a valve")
    ann.edit("delete", shape="V1")
    sync(ann)
    follower.catch_up()
    shapes, mirrored = sorted(api.shapes()), sorted(follower.mirror)
    need(mirrored == shapes, f"the layout has {shapes}, and the mirror {mirrored}")
