"""A follower of the feed ends, for good, with a position that the layout never settled on.

A race. Ben removes a tie just before Ann, at another site, moves one end. The other end moves at her site until his
edit arrives. The follower reads it then, and no later page names it. --control leaves the ties alone.
"""

import threading
import time

from api import Api, Follower
from loft import CONTROL, Cluster, Copy, need, sync

PAIRS = range(250)


class PageFollower(Follower):
    """Reads all of a page's shapes with one request."""

    def read(self, names):
        shapes = self.api.shapes()
        self.mirror |= {name: shapes[name] for name in names}


def untie_and_move(ben, ann, under_way):
    for n in PAIRS:
        if not CONTROL:
            ben.ask("remove", constraint=f"tie{n}")
        time.sleep(0.005)
        ann.ask("set", values={f"A{n}.x": 400})
        time.sleep(0.005)
        if n == 20:
            under_way.set()


with Cluster("--servers", "1", "--wan-ms", "80") as cluster:
    ben, ann, api = Copy(cluster, "a"), Copy(cluster, "b"), Api(cluster, "b-1")
    ben.edit("batch", edits=[{"op": "create", "shape": f"{end}{n}", "kind": "box"} for n in PAIRS for end in "AB"])
    ben.edit("batch", edits=[{"op": "define", "constraint": f"tie{n}", "eq": f"B{n}.x = A{n}.x + 100"} for n in PAIRS])
    sync(ben, ann)
    follower = PageFollower(api)
    ann.edit("set", values={f"B{n}.label": "Inlet" for n in PAIRS})
    sync(ann)
    page = api.ok("changes", cursor=follower.cursor, sync=True)

    under_way = threading.Event()
    colleagues = threading.Thread(target=untie_and_move, args=(ben, ann, under_way), daemon=True)
    colleagues.start()
    under_way.wait(60)
    follower.read(page["shapes"])
    follower.cursor = page["cursor"]
    colleagues.join()

    sync(ben, ann)
    follower.catch_up()
    wrong = [name for name, shape in api.shapes().items() if shape != follower.mirror[name]]
    need(not wrong, f"after the last page, the mirror is wrong about {wrong}")
