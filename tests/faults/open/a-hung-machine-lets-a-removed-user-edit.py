"""While one of `main`'s machines hangs, a removed user goes on saving edits in another layout for up to 15 s.

A race. Each machine follows the list of users at one server, drawn at random, and is slow to notice its silence.
--control hangs nothing.
"""

import json
import time

from api import Api
from loft import CONTROL, Cluster, given, need

ALLOWED_S = 5


def saves(api):
    status, draft = api.call("drafts", {"op": "move", "shapes": ["S"], "dx": 1})
    return status == 200 and api.call("edits", draft)[0] == 200


with Cluster("--sites", "1", "--machines", "6") as cluster:
    cluster.loft("layout", "create", "hull")
    Api(cluster, layout="hull").edit("create", shape="S", kind="box")
    placed = {it["name"]: it["machines"] for it in json.loads(cluster.loft("layout", "list", "--json"))["layouts"]}
    apart = sorted(set(placed["main"]) - {"a-1", *placed["hull"]})
    given(apart, f"the layouts share machines: {placed}")
    for attempt in range(10):
        user = f"supplier{attempt}"
        file = cluster.add_user(user, layout="hull")
        apis = [Api(cluster, machine, file, "hull") for machine in placed["hull"]]
        hung = [] if CONTROL else [apart[attempt % len(apart)]]
        with cluster.paused(*hung):
            cluster.loft("user", "remove", user)
            deadline = time.monotonic() + ALLOWED_S
            while any(map(saves, apis)) and time.monotonic() < deadline:
                time.sleep(0.2)
            need(not any(map(saves, apis)), f"a user saved an edit over {ALLOWED_S} s after being removed")
