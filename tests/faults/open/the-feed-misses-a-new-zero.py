"""An edit that gives a shape a new attribute with the value 0 is in neither the feed nor the activity.

Both take a missing number for 0. --control sets 1.
"""

from api import Api, Follower
from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api, ann = Api(cluster), Api(cluster, file=cluster.add_user("ann"))
    api.edit("create", shape="V1", kind="valve")
    follower = Follower(api)
    ann.edit("set", values={"V1.deck": 1 if CONTROL else 0})
    follower.catch_up()
    given("deck" in api.shapes()["V1"], "the edit changed nothing")
    listed = api.ok("activity", user="ann", sync=True)["changes"]
    need(
        follower.mirror == api.shapes() and listed,
        f"the mirror's V1.deck is {follower.mirror['V1'].get('deck')}, and the activity lists {len(listed)} changes",
    )
