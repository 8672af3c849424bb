"""After a `sync` without a site, `repeat` copies from other values than `get` shows, and saves shapes in the wrong place.

Promise: "After a `sync` without a site, a client's reads and edits go by that order" (client.md), and that
`repeat` makes its copies at a pitch, alike in the client and the API.

Steps: B is tied to A, at x = 50. Site c is cut off. Ann moves A by 1,000 while Ben, who has not seen that, removes the tie a
moment later. So B is at 1,050 by the priority order. Ben does `sync` without c, reads B.x, and repeats B once with dx 2,000.
The cut then heals. The control makes the copy through `POST drafts?without=c`.

Expected: `get` gives 1,050, and the copy is at 3,050.
Happened: `get` gives 1,050, and the copy is saved at 2,050, where it stays after the heal: 1,000 from B, and not 2,000.
Nobody is told.

Cause: crates/loft/src/client/session.rs wraps edits, freezes and restores in `client.foreseeing(&self.foreseen.keeps, ..)`,
but calls `self.client.repeat(repeat)` bare, on the layout that lacks the corrections.
"""

import time

from kits.clients import CONTROL, Api
from loft import Cluster, Copy, given, need, sync

with Cluster("--allow-faults") as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "b")
    ann.edit(
        "batch",
        edits=[{"op": "create", "shape": name, "kind": "box", "w": 10, "h": 10} for name in "AB"]
        + [{"op": "define", "constraint": "tie", "eq": "B.x = A.x + 50"}],
    )
    sync(ann, ben)
    cluster.cut(("a", "c"), ("b", "c"))
    time.sleep(3)
    ben.ask("offline")
    given(ann.saved(ann.edit("set", values={"A.x": 1000})), "the move was not saved")
    ben.edit("remove", constraint="tie")
    ben.ask("online")
    given(ben.ask("sync", without=["c"], timeout_ms=50000)["event"] == "synced", "no sync without c")
    given(ben.get("B.x") == [1050], f"B is not at 1050 but {ben.get('B.x')}")
    repeat = {"shapes": ["B"], "copies": 1, "dx": 2000}
    if CONTROL:
        api = Api(cluster, "b-1")
        made = api.ok("drafts", {"op": "repeat"} | repeat, without="c")
        api.ok("edits", made)
    else:
        made = ben.ask("repeat", **repeat)
    given("copies" in made, made)
    cluster.cut()
    sync(ann, ben)
    original, copy = ann.get("B.x", f"'{made['copies'][0]['B']}'.x")
    need(copy == original + 2000, f"B is at {original}, and its copy at a pitch of 2000 is at {copy}")
